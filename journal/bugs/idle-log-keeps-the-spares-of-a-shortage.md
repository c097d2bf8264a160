---
state: fixed
---
# A log that has met its disk's limit keeps more files at rest than one that never has

Found by the simulator, with seeds 1099511628681 and 2199953270966.

## How it showed
At rest, a host on a disk with a quota kept 38 files, of which 26 were in use. The judge `Rest` allows three times what is live and 16 segments, which was a little less. Nothing was lost or refused.

## The cause
In a shortage a log keeps [its whole reserve](reserve-ran-out.md) as spare files, where it otherwise keeps four. It gives them back only as it writes on. Its garbage may meanwhile be as large as what is live.

## The fix
A shortage no longer changes what a log keeps. Every log [holds its whole reserve](../reserving-space.md), and the garbage before its last save counts towards that. Spares beyond it are removed after half a second.
So an idle log has about two saves' worth of files with a quota or without, and `Rest` has no allowance for quotas any more.

A log with a large ledger can still have more than four spares. It needs them, or [it could not clean](trim-was-skipped-or-too-short.md) once others have filled the disk.

## Tests
`a_log_that_has_met_its_quota_keeps_no_more_at_rest_than_one_that_never_has` was expected to fail. It demanded at most four spares. It now demands none that the log has no use for, and compares the files of both logs: 70 and 66.
The two seeds pass with the strict judge.

---
state: open
kind: full disk
note: >
  It takes a disk that is about as small as the log. Nothing is lost, and the files are given back once the log has room and is written again.
---
# A log that has met its disk's limit keeps more files at rest than one that never has

Found by the simulator, with seeds 1099511628681 and 2199953270966.

## How it showed
At rest, a host on a disk with a quota kept 38 files, of which 26 were in use. The judge `Rest` allows three times what is live and 16 segments, which was a little less. Nothing was lost or refused.

## The cause
In a shortage a log keeps [its whole reserve](reserve-ran-out.md) as spare files, where it otherwise keeps four. It gives them back only as it writes on. Its garbage may meanwhile be as large as what is live.

## What is mended
Every log [holds its whole reserve](../reserving-space.md), and the garbage before its last save counts towards that. Spares beyond it are removed after half a second.
`Rest` has no allowance for quotas any more, and the two seeds pass.

A log with a large ledger can still have more than four spares. It needs them, or [it could not clean](trim-was-skipped-or-too-short.md) once others have filled the disk.

## What is left
This was thought to be fixed, since a log on a disk of 70 files kept at most four more than the 66 of one without a limit. But it could not have kept more. An independent check tried other disks:

| files that the disk holds | 70 | 72 | 75 | 81 | 90 | 96 | any number |
| --- | --- | --- | --- | --- | --- | --- | --- |
| files at rest | 69 | 72 | 75 | 81 | 89 | 84 | 66 |

None of them is a surplus spare. The likely cause is that the trim after the last save finds no room for the save that it needs.

## Tests
`a_log_that_has_met_its_quota_keeps_no_more_at_rest_than_one_that_never_has` is expected to fail. `a_log_that_has_met_its_quota_keeps_no_spares_beyond_its_reserve` holds what is mended.

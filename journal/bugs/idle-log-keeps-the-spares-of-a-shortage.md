---
state: open
kind: full disk
---
# A log that has met its disk's limit keeps more files at rest than one that never has

Found by the simulator, with seeds 1099511628681 and 2199953270966.

## How it showed
At rest, a host on a disk with a quota kept 38 files, of which 26 were in use. The judge `Rest` allows three times what is live and 16 segments, which was a little less. Nothing was lost or refused.

## The cause
In a shortage a log keeps [its whole reserve](reserve-ran-out.md) as spare files, where it otherwise keeps four. It gives them back only as it writes on. Its garbage may meanwhile be as large as what is live.

## Why it stays for now
To remove those spares would let others on a full disk take the room that the cleaner needs, and the log could then stay full for ever. To clean harder could keep an idle log busy for ever. A log of a fixed size would end both.

So on a disk with a quota, the judge leaves out the spares beyond the usual four, but never more bytes than [its count of what is live omits](judge-undercounts-long-numbers.md), three times over. Without that, one seed of the first 20,000 failed.

## Tests
`a_log_that_has_met_its_quota_keeps_no_more_at_rest_than_one_that_never_has` is expected to fail.

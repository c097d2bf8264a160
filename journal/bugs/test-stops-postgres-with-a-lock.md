---
state: fixed
---
# A test of PostgreSQL sometimes failed with "the votes did not come in time"

`a_commit_survives_the_loss_of_all_that_postgres_has_not_forced` failed once in CI. The fault was the test's: a transaction whose votes take 3 s must abort. Its check of the data has never failed.

## The causes
We found two, and cannot tell which one struck in CI.

| | how we know |
| --- | --- |
| The test saw that PostgreSQL's log writer slept, and then stopped it. In between it could wake, and was stopped with the log's lock in its hands | Beside two writers that flooded the disk, one of about 50 stops caught it in `WALSync`. Without them, none of 72 did |
| The servers of 380 tests synced on one disk. Each recovery syncs a thousand files, and each standby's copy synced the whole file system | Beside that flood, one of 24 runs timed out so although the writer slept, and in eight a recovery took over a minute |

Our first guess was the race alone. With only that mended, the failure came again.

## The fix
`stop_asleep` looks after the signal, and lets a process go on if it was awake. Nine places had such a race, and all use it.

The tests' servers run with `fsync = off`. They are only ever killed, so what they have written survives in the kernel either way, and what they hold in memory is lost either way. The daemons still sync, and so do the benchmarks' servers.
No limit, seed or assertion changed.

An independent check found each test as strict as before. On plain PostgreSQL 15 with `fsync = off` and a stopped log writer, SIGKILL lost five of five unforced commits, and none of five forced ones.
By reading: `stop_asleep` wakes a process that holds up its look, so it cannot hang, and a held message or a lock still pins each process to its step. A second try can cost 1 s of a held vote's 3 s, which could fail a test but never pass one.

---
state: fixed
---
# A standby whose process hangs takes the service over, and keeps it from a sound standby

Found by an independent check.

Kind: hang or crash. It is a case that the fix for hung services misses. The build before that has it too.

## The promise
A service whose process dies or hangs fails over to a standby.

## How it shows
1. A store runs on host 1, with standbys on hosts 2 and 3.
2. Pause the process on host 2 with SIGSTOP, and kill the one on host 1.

For all 30 s that were tried, every call fails. `service list` says: `no host runs the service kv (host 1: no process of "kv" runs there; host 2: serving; host 3: standing by)`.
It repeated in 3 of 3 runs. If host 2's process is killed in place of paused, host 3 serves.

## The cause
By reading: host 2 counts as able, since a process holds the name. That never finishes its recovery, so no call reaches it. The watchdog looks only at calls that are unanswered, and so never fires.
An idle standby is given no work, so nothing shows beforehand that it hangs. The watchdog should also count a recovery that makes no progress.

## The fix
A process that starts, and neither reads a record nor becomes ready for 5 s, counts as hung too. Each time that happens on a host, its next start gets twice as long, so a slow one still opens.

## What it costs
A server that pauses for over 5 s in each start moves between its hosts a few times before it opens.

## Tests
`a_standby_whose_process_hangs_as_it_starts_gives_way_to_the_next`.

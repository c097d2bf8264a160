---
state: fixed
---
# With long logs, services can return more than 5 s after a power loss

Also at `867efd1f`.

## How it showed
Each of four hosts holds 300 MB of live records. Three lose power, and the fourth loses its disk at the same moment.
On an idle machine the services of the three answered after 2.6 to 2.9 s, and those of the wiped host after 7.2 s. So a call was still aborted as `failure` more than 5 s after the fault. No data was lost.
`867efd1f` broke the same rule with the same seed, on two hosts that had kept their disks.

## The cause
A host fetches records at 100 MB a second, and its four replicas shared that evenly. It needs only its own log to open, but that was whole no sooner than the three which it guards.
Meanwhile it could not answer the roll calls of the others, which each waited their full 2 s.

## The fix
A host's own replica may run 50 ms ahead of the pace, so the others get only the turns that it leaves. The pace is the same.
In one run each on eight cores, the wiped host's stores answered after 1.9 s and not 6.7 s, and the others' after 2.0 s and not 3.4 s. A wiped host still needs a second for each 100 MB of its own.

## Tests
`stories::backfill::a_wiped_host_fetches_its_own_records_before_those_that_it_guards`, and `scripts/audit --seed 21 --only long_logs_restart`.

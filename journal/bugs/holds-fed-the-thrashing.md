---
state: fixed
---
# Past the limit of a few keys, every owner without tries to spare waited for seconds

New.
Found by the independent check of [another fix](two-chains-throttled-a-host.md).

## How it showed
While its hottest keys were wanted more often than they could be had, a fleet made most owners that cannot yield wait about 3 s to begin, whatever keys they needed. It then turned many of them away all the same. Near that limit, one stall
of half a second could keep this up for over ten seconds. [The defaults reach the limit sooner](defaults-carry-less-load.md), which is how it was noticed.

## The cause
Such owners are [held while locks thrash](last-tries-turned-away.md), and left to the locks' refusals only after 2 s of signs without a break. But a hold drains the queues and so ends the signs, and the crowd that it
has gathered then jams them again. Each run of signs was thus taken for a new stall, and the queue to begin never emptied.

Eras and validations had no part in it: the simulator counted none. Without the wait for an abort's orphans, commits rose by 5% at most. No decision took as long as 100 ms.

## The fix
A host on which trouble with locks is common adds up its runs of signs, and takes off a quarter of the time between them. From a sum of 2 s thrashing is *chronic*, until a second after the last run. Nobody is held then, and new work
queues behind nobody for a busy lock (`contention/thrashing.rs`). A single stall is waited out as before.

## What it costs
An owner that needs a busy lock hears `overload` at once, where it might have committed some seconds later. Just past the limit that loses more transactions than waiting did. From `sim-load` with the defaults, one seed each:

| | committed, before | now | p50 in ms, before | now |
| --- | --- | --- | --- | --- |
| `--hosts 16 --rate 2400 --tail-ms 8 --retries 0`, of 24,113 | 16,092 | 17,927 | 2,851 | 98 |
| the same with two retries | 20,100 | 22,051 | 4,046 | 819 |
| 30 s of the audit's `healthy_contention`, with round trips of 0.5 ms and fsyncs of 1.5, of 24,149 | 20,924 | 20,229 | 2,947 | 45 |
| the same with 0.3 and 1.1, which is at its limit | 22,663 | 22,626 | 37 | 31 |

In the last row `overload`s rose from 149 to 383, and the seconds with a p99 above 1 s fell from 24 to 15. With fsyncs of 0.9 ms and a stall, those seconds fell from 14 to 8, and `overload`s rose from 212 to 493.

On real processes, with six cores of a busy machine and debug builds, that trace was far past its limit. In three runs of each, 10,000 to 11,700 committed before, with a p50 of 2.6 to 3.0 s, and 10,100 to 10,900 now, with 0.3 to 0.5 s.
In three pairs of runs of only 10 s, 5 to 25% fewer committed than before: a short overload is partly served after its end if its owners wait. The two builds also differed by other fixes.

## Tests
`past_the_limit_of_its_keys_a_fleet_refuses_early_commits_the_rest_and_recovers`, in which 18% were answered within a second without the fix, and `thrashing_is_chronic_only_while_it_is_common_and_keeps_coming_back`.

## An independent check
In a story, one client had the work of another user held and marked. The sum is now [kept for each user](one-client-throttles-its-host.md), and the tests of load pass as before.

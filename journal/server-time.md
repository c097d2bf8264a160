# Leaving the server's time out of the limit

## The problem
With 64 clients of PostgreSQL, half of each transaction's time went to waiting for `Begin`, beside idle cores and with no lock conflict.
The limit on young transactions fell whenever calls took a millisecond more than twice their usual time. That time included the server's own work.
A story shows it: after calls of 1 ms to one server, calls of a steady 10 ms to another left 8 places for 100 owners.

To find the cause we switched the limit's two signals off. These are single runs of test builds on six quiet cores: commits a second of `CLIENTS=64 cargo bench --bench postgres -- update`,
and the p99 of `scripts/hot-counters steady 10000`.

| signals | ceiling | adapter | proxy | hot counter, ms |
| --- | --- | --- | --- | --- |
| slow calls and late timers | 2,991 | 1,450 | 1,400 | 13.5 |
| late timers only | 4,574 | 2,223 | 2,098 | 18.9 |
| slow calls only | | | | 14.2 |
| none | 4,252 | 2,250 | 2,342 | 12.3 |

So the timing of calls cost PostgreSQL a third of its rate. We had suspected it of [the hot counter's p99 of seconds](counters.md) too, but on quiet cores that delay did not occur.

## The options
| option | |
| --- | --- |
| time no calls | Nothing would then hold back the callers of a host or a server that is swamped. Reasoned, not run |
| a usual time for each server | It cures the story, but not a database, whose calls take longer in a crowd while its rate still grows. Reasoned |
| leave out all of the server's time | A swamped server's queue would grow until calls time out. Reasoned |
| leave out up to 50 ms | With calls of 4 ms for each transaction under way, the story did not hold a crowd of 40 back |
| always leave out up to 25 ms | With calls of 1 ms for each, it does. But a rush lasts longer, since a server's wait for a processor is left out too |
| **up to 25 ms, while the server's host has punctual timers** | A rush is about as before |

A return now says how long its server took, as an acknowledgement in QUIC states its delay. That costs two to four bytes for most calls.

## What it gains and costs
The story lets all 100 begin. The gain on real processes is **not established**, because other work then disturbed the cores: plain PostgreSQL had between 2,900 and 6,800 a second, against 12,000 to 16,000 above.
The chosen rule is meant to do nothing on such cores. The first table's second row is the most that it can gain on quiet ones.

| | old | always | chosen |
| --- | --- | --- | --- |
| the adapter's share of plain PostgreSQL, in alternating runs | 11%, 20%, 20% | 13%, 17%, 25% | 8%, 26%, in later runs |
| the proxy's | 4%, 12%, 15% | 9%, 16%, 22% | 5%, 18% |
| `scripts/measure SEED rush-on-4:900`: the backlog's end, s | 25.9, 23.3 | 33.2, 34.9 | |
| the same in later pairs | 27.0, 23.0 | | 27.8, 26.5 |
| a simulated rush, seeds 1 and 2: refusals | 612, 360 | 863, 481 | 494, 345 |
| its p99, ms | 5,488, 4,909 | 6,141, 5,070 | 5,433, 4,984 |

That rush is `sim-load --no-overheads --drain 6 --rate 600 --seconds 7 --cpu-us 100 --hottest-rate 10 --bursts 6:1s/4s`. The real ones used test builds on the disturbed cores, and none recovered while the load lasted.

A vote that is forced before its return still counts as the call's time.

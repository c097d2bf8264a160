# Who rests

A ward sends each force promptly only to a majority, and the other guardians *rest*. That was written for four replicas, so exactly one
rested. Six replicas stall far less often ([copysets](copysets.md)), but a force on six cost four packets more than on four, where a
majority needs only two more. And the one who rested was the loser of a single race, run again every 256 forces. A machine that loses its
processor in slices wins most such races, and delays a force when it next stalls.

## Options
| who rests | |
| --- | --- |
| the losers of one race, as before | forgets a stall within 256 forces |
| whoever was last late | a healthy guardian is late now and then too, and takes the place of one that stalls all the time. [It gained nothing](quiet-hosts.md#a-noisy-network) |
| nobody, while any guardian has stalled of late | on busy machines that is always, and it adds packets just when the processor is short (reasoned) |
| **the slowest by a moving average of answer times, and before those whoever is late right now** | needs no races and no limit on a rest, since a resting guardian is timed by its batches. It has 32 times fewer samples, so its stalls are remembered 32 times as long |

## Figures
`cargo test -p amalgam-sim --test load -- --nocapture`: one host commits 5,000 times, with round trips and fsyncs of 1 ms, in 2.7 ms each.
The slow guardians are one of three, or two of five, in each position. A commit counts as delayed if it took about half a millisecond longer.

| | four, before | four | six, before | six |
| --- | --- | --- | --- | --- |
| packets of a force | 4.09 | 4.07 | 8.08 | **6.14** |
| commits delayed, with pauses of 500 ms every 2 s | 6 to 9 | 1 to 2 | 7 to 10 | 3 to 4 |
| with pauses of 20 ms in every 61 | 12 to 14 | 1 to 2 | 6 to 13 | 3 to 4 |
| with pauses of 4 ms in every 13 | 2 to 9 | 1 to 2 | 1 | 3 to 5 |
| the slowest commit, ms | 5.2 | 5.1 | 5.2 | 5.4 |

So a slow guardian delays about one commit, by one hedge, and is not asked promptly again. The gain is small, because the hedge already
hid most of the harm. If more guardians are unsteady than can rest, each stall of one that is awake still costs a hedge.

The standard mix, before the coordinator log, `amalgam sim-load --hosts 24 --services 3 --rate 1200 --seconds 6 --replicas N`, one seed:

| for a transaction | four, before | four | six, before | six |
| --- | --- | --- | --- | --- |
| packets | 30.9 | 30.9 | 43.4 | 38.8 |
| fsyncs | 7.7 | 7.7 | 11.2 | 9.5 |
| p99, ms | 17.0 | 17.2 | 17.1 | 17.6 |
| p99 with `--tail-ms 4` | 23.0 | 24.3 | 22.8 | 24.3 |

A force that others wait for still goes to every guardian at once, which on six replicas is four packets more.

## What we got wrong
Without hysteresis, guardians that were equally fast kept changing places, and a quiet ward paid 5.2 messages for a force where a test allows 5.

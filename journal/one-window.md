# One admission window

> This replaces the limit, the floor, the brake and [the slow start](one-cap.md).

## The problem
Six controllers governed one queue. They interacted, so that [a regression](bugs/small-fleet-recovers-slowly-from-a-full-network.md) could not be traced to any of them.

## What each bought
Each was switched off alone in `amalgam sim-load --drain 15`. A cell is p50 and p99 in ms, and "=" is the very same run as with all on. A *collapse* did not finish in three times the usual time, or lost a quarter of its work.

| off | far | hot | burst | narrow | wide | stall |
| --- | --- | --- | --- | --- | --- | --- |
| none | 37; 4,862 | 11; 5,034 | 39; 16,441 | 303; 10,424 | 52; 19,123 | no refusal |
| the limit | = | = | 39; 15,745 | = | 57; 19,302 | = |
| the floor | = | = | = | 303; 10,471 | = | = |
| the brake | = | = | = | = | 433; 15,806 | = |
| the slow start | = | = | = | collapse | 55; 18,978 | = |
| the pacing of tries that cannot yield | = | = | = | = | = | 120 refusals |
| the budget | 42; 5,364 | 14; 4,335 | collapse | 163; 10,137 | 71; 19,069 | = |
| the lock's cap | collapse | collapse | collapse | 90; 9,730 | collapse | p99 5,143 for 438 |

| case | arguments |
| --- | --- |
| far | `--hosts 12 --rate 1800 --seconds 6 --round-trip-ms 4.5 --tail-ms 10` |
| hot | `--rate 3000 --seconds 4 --hottest-rate 200 --round-trip-ms 1 --tail-ms 3` |
| burst | `--rate 350 --seconds 15 --cores 4 --cpu-us 20 --bursts 5:3s/8s` |
| narrow | `--hosts 48 --services 2 --rate 100 --seconds 20 --hottest-rate 5 --packets 14000 --fault cut@3s+3s:0-23 --replicas 4 --no-overheads` |
| wide | `--hosts 96 --services 2 --cores 4 --cpu-us 20 --rate 200 --seconds 18 --ramp 3 --bursts 4:4s/10s` |
| stall | `--hosts 16 --rate 2400 --seconds 3 --tail-ms 8 --fault pause@1s+500ms:3 --retries 0` |

So none of the four that watch processors and network has any part in the main job's jams. Those belong to [the locks](lines.md). Without the budget, refusals trebled in the first two cases.

## The design
One window of young transactions falls in each epoch that shows a shortage, and grows in each other. It can be a fraction of a place, as in Swift, which does the work of the slow start's interval and of the brake.
The signals only say how far it may fall. Round trips count by the least of an epoch, as in CoDel, so jitter is no queue.

| six hosts on 4,000 packets a second, three seeds | commits of 600, half a minute after a cut |
| --- | --- |
| after a jam the delay is driven to 20 ms; the fleet keeps 8 places | 327, 437, 581 |
| 4 places | 403, 696, 642 |
| 2 places | 762, 644, 661 |
| 2 places, 40 ms | 551, 433, 510 |
| 2 places, 10 ms | 727, 666, 625 |
| **4 places, 10 ms, and a queue that the window can still shorten never becomes usual** | 540 or more with all of eight seeds |

The last row also passed with 2 places, with 15 ms, with a gentler fall, and with a jam remembered for 30 s in place of 10.

## Wrong guesses
- That an epoch could last as long as transactions are young. On hosts that are far behind that is up to a second, so a rush was seen too late, and three of twenty cycles were broken in time.
- That the load which a host has been carrying needs places for 200 ms of commits. On a host that is paused most of the time it needs them for four of its own, longer, epochs.

## Where it was slower than the slow start
An independent check found that two of the slow start's tests had been ported with looser limits. They have their old ones again, which took three changes:

- The slow start began gently, well before a jam. So from a delay of 50 ms the host now takes on no more than it has been carrying.
- After a jam, a steady delay under 40 ms is a queue again. It had passed for distance, so the window never fell.
- A fraction of a place falls twice as fast. Without that, 13 began in the 5 s in which the test allows 9.

## What was not reached
The aim was a window, a budget and a cap, with few constants. The module has 57 constants for 74, and as many lines as before, since it also took on the retries that wait in line. The locks have five constants more.

The pacing of tries that cannot yield stays a controller of its own. Its signal comes from the locks, so in the one window it would hold back every user's work, and owners that can be retried too. Without it a stall turns owners away.
The pace of the backlog is a second half of the budget.

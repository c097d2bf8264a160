# The model of recovery by counting, and growing to six

## The problem
Four replicas stay closed after a power loss that leaves one down. Counting disks says that six need not: a commit is on four, a replica hears five, and so it hears three holders, of which two may be old.
But that count has no time in it, and most of the gate's bugs were about answers from different times.

## The model
`dev/models/src/counting` has Raft, incarnations and the count, and nothing else: no census, no machine identity, no evidence of runs. Messages are delayed and repeated across any restart.
The model of four replicas takes minutes for three faults, so this one plays random seeds instead of exploring in full. It judges the number of copies after each step, which shows a broken rule long before a commit is really lost.
Five layouts (six, five, a move, four to five, five to six) with four mixes of faults passed 1,000,000 seeds each.

| without | first failing seed | what breaks |
| --- | --- | --- |
| hearing five | 231 | a copy is lost |
| four of them with a log | 31,074 | a copy is lost |
| the same incarnations in all answers | 33,974 | a copy is lost |
| waiting at a fork | 45 | a copy is lost |
| three voters rebuilding three empty disks | 28 | it stalls for ever |
| taking the highest term; spending the vote | 5,623; 213 | two leaders |

**It refuted three parts of the design on paper.**
- "Copy the best log" is wrong after a rollback of the primary, since the longer branch need not be the committed one.
- Any five answers are not enough. Three disks that are restored in turn, never more than two at once, can each answer while it is bad.
- "Four with a log" alone never rebuilds three empty disks, which the old gate did.

**What it does not show.** 600,000 seeds found no counter-example without a recovery in each epoch, although the exhaustive model of handovers has one. So seeds miss deep cases, and that rule stays on the older model's word.
Nor did they find the case, which we can construct, of an acknowledgement that is delayed across two recoveries and a rollback. The model leaves that out of its faults.

## Growing from four to six
| | copies of a commit while it changes | epochs |
| --- | --- | --- |
| Two empty members at once | three of six, and both newcomers count as bad disks. One more death stalls the log | 1 |
| Two learners at once | five of six, but the leader's move would need a second of everything | 1 |
| **One learner at a time, through five** | always a quorum: three of four, four of five, five of six | 2 |

We built only the last. It is a move whose seat is one past the end, and took about 30 lines in the core. No decree is needed, since the rosters themselves say how far it has come.
`regroup` used to move one guardian at a time, with a poll of the whole fleet for each. Growing 400 hosts takes at least 800 copies, so both commands now change up to 24 logs at once.

## A power loss on real processes
Twelve hosts at 150 transactions a second lose power, and one stays down. These are single runs of a build without LTO, on six cores of a crowded machine.

| the hottest key | hosts serve after | all that was waiting has committed after |
| --- | --- | --- |
| 2 updates a second | 2.9 s | 3.3 to 3.8 s |
| 50 a second | 2.7 s | 5.4 s |

The count itself takes a few hundred milliseconds. Two seconds go to the comparison of logs, which waits for the dead host. The rest is the backlog, whose commits on one key take turns.
On cores that were too busy to carry the load even before the fault, the backlog lasted 14 to 41 s.

## A cold start of 400 daemons on four cores
| until the last is open | at first | once recovery skipped unwritten pages |
| --- | --- | --- |
| the first start | 19 and 23 s | 20 and 21 s |
| after a reboot | 33 and 37 s | 25 s |
| the same, with one down | 40 and 35 s | 22 s |

We had blamed TLS. But at 120 daemons, 40% of the time went to trying every byte of the empty spare files as a header.
What is left of a first start is 180 ms of processor time for each daemon, with no function above 7%, and TLS at 13%.

# Two bad disks in one group, and a copy that only knocked

Since then the gate's timeout has become a setting that is off: see [two old disks](bugs/two-old-disks.md), [an old copy](bugs/old-copy-beside-a-bad-disk.md) and
[three bad disks](bugs/three-bad-disks.md).

## The problem
An independent check lost a confirmed commit on real daemons. It was on replicas 0, 1 and 2. Then 0 came back with an old disk and 1 with
an empty one, while 3 was behind and 2 was down. [The gate](gate.md) took any two answers, so 0 and 3 vouched for 1, and then 1 and 3 for 0.
When 2 returned, it stopped as "damaged". Two old disks did the same with all four hosts up, if the one that knew better merely answered last.

The fault model admitted both, and the simulator never spoilt a second disk. But a fault may cost time, never an answer.

## Options
| | old and empty | two old, all heard | power loss, one host stays down | an empty disk, one host dead |
| --- | --- | --- | --- | --- |
| any two answers (before) | **lost** | **lost** | opens at once | opens at once |
| always hear all three | waits | safe | **never opens** | **never opens** |
| only replicas that have passed may answer | waits | safe | **never opens**, even with all hosts up | opens at once |
| as that, or else hear all three | waits | safe | **never opens** | opens at once |
| **as that, but a replica that is not empty gives up on a silent one** | waits | safe | opens after 1.55 s | opens at once |

So an answer now says whether its sender has passed the gate, and an empty replica says that it is empty, so that nobody waits for it. A single
restart costs what it did: its two vouchers are running.

**The timeout** is 1.5 s, counted in rounds of knocks, so that a replica which is paused has not waited. It begins when two others have answered, not at
the start, since machines boot at different times. A longer one would protect against more, but a host should serve within 2 s of a restart. A refused
connection does not cut it short: that is just what a host looks like that starts a moment later.

**The price.** With one host dead, an empty disk and a restart in the same group now stall it until that host is back or removed. From inside, that
*is* the case above. One story demanded progress there, and the simulator's judge of promise 2 did too. Both now leave out an empty replica that can
hear neither everybody nor two that have passed.

## What stays impossible
Each of these looks, to the three replicas that can talk, exactly like a case in which they must go on.

| the fourth replica is silent, and | which looks like |
| --- | --- |
| two disks are old | a power loss after which one host stays down |
| an old copy still runs, beside another bad disk | a healthy replica, a dead host, and one bad disk |

An old copy claims to have passed the gate, and has. So the second needs the fourth replica only to be slower than the old copy. With three bad disks a
commit may simply be on none.

An old disk can sometimes be told, when a peer knows a later incarnation than the disk does. We left that out: it misses a backup taken during the
last run, and a dead copy's knock would raise false alarms that stall a sound group.

## What we guessed wrong
- **"Having heard everybody is enough."** Not if the answers are from different times. X hears the old disk Y. Y catches up from Z, and Z is then wiped and
  says so. X has heard all three, and lacks the commit that only Y has. So a restart voids every answer that came from the gate, and such an answer counts only if it
  names the same incarnations as the asker knows. The model needs 2.2 million states to find this.
- **"A change of members is like a start."** All members are then at the gate together, so with one silent each move stalled for 1.5 s, and four stories
  failed. A run that has been past the gate of an epoch that had not ended can have forgotten nothing, so it now vouches in later epochs too.
- **"An empty replica always knows that it is."** A founder tells it that the group is new, and so does the first disk of an added host if it is used again.
  Whoever meets a founder in a group that has entries now waits like an empty replica. If nobody in reach has any entry, that is two old disks.

## A copy that only knocked
One replica's word of a higher incarnation used to stop a host, although it shows only that somebody knocked (seed 7099284).

| option (reasoned) | |
| --- | --- |
| note a knock only after a round trip with its sender | a round trip more in every start, and a copy that dies just after that still stops the host |
| ignore the one replica | the group has lost its slack, and the number spreads with that replica's messages |
| always outbid | every old copy that wakes deposes its successor, and two live copies fight for ever |
| **outbid if a majority still follows** | a dead copy costs one election, or nothing if it knocked only in a guarded group |

A successor may get through between the poll and the bid. It can do nothing without winning a term, so the bidder stops if the gate shows it a new one. The
model lets an old copy bid whatever its poll would have shown, and without that rule it returns after its successor has led. A copy whose knocks reached two of three guardians may have passed, so it still stops the host.

**We first accepted that this race could stop the successor too.** It did in three seeds of a million, and in two of them the old copy was left as the host.
The successor saw only a higher incarnation at two guardians, which is just what its own successor would cause.

| option (reasoned) | |
| --- | --- |
| wait a while before bidding | the race is rarer, but still there, and the group has no slack meanwhile |
| the poll makes its followers refuse the rival's knocks | it prevents the race, at the price of a new message and new state in each guardian |
| **a bid can be told from a start** | a start takes an even count, and a bid the odd one just above its rival's. Whoever finds a bid against itself outbids that at once, under the same rule about terms |

**We had also overlooked a third case:** one guardian refuses the host, one follows it, and one is dead (seed 70327647). The host then neither stopped nor
found its majority, and waited for as long as the dead one stayed away, although three replicas of four were up.

| option (reasoned) | |
| --- | --- |
| bid as soon as two have answered in the old term, refusals included | an old copy would bid while its successor's second knock is still on its way, and both would stop |
| the same, after a wait for the third | it spares the restart. But a refusal names no round, so it may be stale. And a ward that does not lead has no poll to ask with, and no term of its own by which to see that a successor has led |
| **a replica that stays silent for 1.5 s counts as refusing** | the rule remains "stop if the rival may have passed". The host restarts, and loses its volatile servers' state, but only after two faults at once |

## Evidence
| model: faults, in order | further elections | states |
| --- | --- | --- |
| an old disk and an empty one at once, in either order, with progress | 0 | 74,871; 67,955 |
| the same | 1 | 6,680,170 |
| two old disks at once, everybody heard | 0; 1 | 69,948; 6,107,965 |
| two bad disks at once and a third fault: old, old, empty with everybody heard; old, empty, empty; empty, old, old | 0 | 6,104,409; 6,026,580; 3,351,349 |
| an old copy outbids its successor | 0; 1 | 97,982; 2,632,963 |

The largest run only with `cargo test -p amalgam-models -- --ignored`. The simulator's storms now pair an old disk with an empty one, and some runs stage
both cases just after a commit that one replica has missed (`faults/restore.rs`). 40,000 seeds from 20,000,000 were clean.

| planted bug | caught by |
| --- | --- |
| A replica that is at the gate itself vouches like one that has passed | Answers, seed 8 |
| An empty replica stops waiting for a silent one | Durability, seed 195 |
| A replica takes the first two answers, although both may be old | Answers, seed 8 |
| A sound replica waits for a host that stays down | DecidedInTime, seed 35 |
| An answer from the gate outlasts another's restart, or was made before it | `an_answer_from_the_gate_is_void_…` |
| A founder's disk is believed although its group has entries | `a_first_disk_beside_an_empty_one_…` |
| One replica's word of a rival stops a host | `the_late_knock_of_a_dead_copy_…` |
| A ward that has outbid a rival passes although the term has changed | `an_old_copy_does_not_pass_the_gate_again_…` |

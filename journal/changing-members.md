# Changing a group's members

A group's members were fixed by `amalgam init`. A guardian that died for good left its three wards without a spare replica, and
no host could be added or taken away. The trouble is the gate: any disk may be an old one, and an old disk also has old members.

## Options
| option (reasoned, unless a counter-example is named) | |
| --- | --- |
| give the seat to a new host, as if the old one had lost its disk | no new protocol, but the leaver is an old copy, and so a bad disk, for as long as it exists |
| Raft's changes of one member, which count as soon as they are in a log | a majority of the *new* members commits them, so two of the old four may never hear. One wipe later, three stale replicas commit (the model's first row) |
| joint consensus | sound, but the gate, polls, witnesses and [pressed hosts](awaited-locks.md) would each need two quorums |
| **epochs: a *handover* entry ends the log, and the next roster starts a group of its own on it** | every existing argument holds within an epoch. The price is a gate and an election for each move |

So a move deposes the ward, and aborts the transactions that were born there and are not yet decided, as a false alarm does. It
takes about six round trips and seven fsyncs (counted on paper). We could not see how to spare the gate (fourth row below).

## The protocol
1. The leader invites a host, whose *apprentice* pulls the log. It has no vote, and draws a *ticket* when it is made.
2. After two pulls the leader holds back new entries, for 50 ms at first, until the apprentice has them all and all are committed.
3. It proposes the handover: the next roster, with the ticket and the position of the last entry. No records follow it, and nothing
   from it on is ever applied. A majority of the old members commits it.
4. A roster that is committed is a fact, so it is believed from anybody. A host writes it down. If it is not named, it drops its
   replica. If it is, it gives up its unapplied entries and passes a gate among the new members, under the same incarnation.

The members of an ended epoch cannot act, because a majority of it holds the handover, knows the later roster, or has lost its disk and is silent.
That is the gate's own argument about a committed entry.

## The model
`dev/models/src/handover.rs` has two changes in a row, of which the second brings back the first leaver. With four replicas it
explores 622,832 states with four lost disks at any time, 3,936,311 with three lost or old ones in turn (the test runs two), and
65,102 with an old copy of the ward. It takes the gate and an election as single steps, and has no handover that fails to commit.

| without this rule | the counter-example |
| --- | --- |
| a majority of the old members commits the handover | two of them never hear, a third is wiped and passes on their word, and the three commit |
| nothing is committed after it | the old members go on beside the new |
| the newcomer copies first | the leaver drops one of the three copies of a commit |
| a gate in each epoch | C forgets a commit of the new epoch, passes the *old* gate on the word of two that hold the handover uncommitted, and enters without the commit |
| a member with no replica and no ticket is a lost disk | two wiped members vouch for each other |
| a disk that was rebuilt from a log with a handover is lost in the next epoch too | as two rows up: C answers there as if it had forgotten nothing, and a second wiped member passes on that |
| a disk is bad while it holds a handover | the same, with the operator told that the next disk may fail |
| and until its host knows the roster | a wiped newcomer does not know that it is a member, and looks well |
| witnesses are of the voter's epoch | the leaver, who never heard, vouches beside one of the new members |
| a witness with a handover is silent | the successor passes in the new epoch, on the word of the two who are not asked |
| a voter with a handover asks its own group | with three replicas, the only witness is the leaver |

The model's first run failed with all the rules: a successor had passed the gate of an ended epoch, unknown to the witnesses. It
cannot open there, so the property was too strong, and now speaks of a successor without a handover.

## Smaller choices
- **Hold back entries, or let the leaver keep its copy until it is released?** The second needs another state, and pulls from
  strangers. The hold needs one flag.
- **A new host.** Its guardians cannot tell a new group from one that they have lost, so they start as lost disks. Only the disk that
  `Host::join` made knows, and it tells them until it first passes the gate, where it waits for all of them ([why](bugs/README.md)). An empty disk never founds anything.
- **A removed host** is one more move: its seat goes to an *executor*. The group keeps four replicas and closes the ward's last term,
  with no state of its own. After the time of retention the executor asks every host for `NoDoubts`, and hands over to nobody.
- **Rosters are not in the cluster's map.** Then the map would have two kinds of writer, and an automatic move would wait for it.
- **No stampede of moves.** Only a side with a majority moves anything, each group looks at its own random times, and a host takes one
  apprentice at a time ([copysets](copysets.md) says how it is chosen). But a partition that outlasts the grace does move every guardian beyond it, in the end.

## What the simulator found
Three seeds in ten now have an operator, and most of those a short *grace*, the time after which a silent guardian is replaced. In 30,000
seeds that all had one, there were 101,000 handovers, 6,400 removals and 7,000 *last resorts*, in which an operator founds a group anew from
one surviving replica. No failure that had to do with members was a wrong answer.

| seed (at the time) | | fix |
| --- | --- | --- |
| 41 | a host that missed an announcement stayed behind for minutes, since gossip slowed down to a quarter of the grace | every 2 s. That broke the budget of `stories::overload`, so now only once some group has changed, and in both directions |
| 1757 | a wiped guardian of a removed host made no replica until somebody asked | every start makes those that are missing |
| 7082 | guardians waited patiently for a removed ward | they take over at once |
| 5004 | each pass of the cleaner wrote all rosters again, which was enough garbage for the next pass | only those below the horizon |
| 217081 | a guardian held a handover whose leader was gone, and nobody looked for minutes | it looks within 2 s |
| 212535 | on hundreds of hosts, the rosters alone outgrew what the judge allows a disk | the judge counts them as live |
| 1302, 16767 | a new host's disk, or its guardian's, was spoilt before the group was founded, and the group stalled | none: these are limits, now in the fault model, and the simulator keeps to them |

Seed 106709 stalled a group of three for good with only one damaged disk. The newcomer had dropped its copy, with the ticket, while
the handover waited, and so was a second lost disk. Now the ticket stays. (We read this off the trace; the seed no longer replays.)

Reading found the worst: the last resort was announced before it was durable. A crash then would have voided every replica,
the survivor's too.

### A newcomer that sleeps
Two seeds in 390,000 ended with replicas at the gate for ever. Both had a removed member, a lost disk, and a newcomer that counted
as a second lost disk. We first suspected that day's changes to elections, which had no part in it.

**In seed 7487741 the newcomer had lost nothing.** It was down when it got its seat, and until after the next move. The roster that
it then learnt named only the later newcomer's ticket.

| option | |
| --- | --- |
| begin no move until the last newcomer has been heard | a drain would wait for a dead host, up to the grace |
| **each roster carries on the ticket of every seat** | 8 bytes a seat. It is as if the sleeper had learnt each roster in turn, and the model holds with it |
| the same, in place of the single `ticket` | tidier, but in a rolling upgrade an earlier daemon would read the wrong ticket, and take a sound newcomer for a lost disk |

**In seed 7250015 it had.** A paused old copy of a host woke up, said that it was ready, and stopped 5 ms later. Its successor got the
seat, and was down. Then a member was removed and the ward's disk was lost. The one replica left cannot know what the other three
committed, so it must wait, as the fault model says. The simulator's judge counted only disks that were lost between "ready" and the
roster. Now it counts the newcomer until it has caught up. It strikes the same faults as before, and excuses only the stall.

An apprentice could show that it is the current copy before it says "ready". We did not build that: a disk that is lost a moment
later leaves the same stall.

### A roster that nobody else knows
The first option below [has been built since](bugs/unannounced-handover.md).

In seed 70137922 a removed guardian was being replaced. The ward committed the handover, and was cut off in the 124 µs before it could say so.
The two guardians that stay and the newcomer were three of the new four, so the judge demanded a decision in 5 s. We hold that it was wrong to.
Those three see exactly the same if the ward lost power before its own copy of the handover was durable. Then nothing is committed, the
replicas are the old four, and only two are in reach. To satisfy the judge they would have to decide there too, which nobody is promised.

| option (reasoned) | |
| --- | --- |
| the leader stores a handover before it sends it, so two guardians that hold it know that three do | it mends this seed, but not a handover that the leaver helped to commit. It is also a second rule for commitment, which the gate's argument does not cover |
| the members that stay [reopen the group](reopening.md) by themselves | a reopening needs an operator to rule out old disks, and a second pair that does the same |
| **the judge asks for a majority of the latest roster, and of the latest that is known in reach** | these differ only until one announcement gets through. The group was as fragile for the whole grace before, so either mend would shorten ten minutes by one message's delay |

The story `a_roster_that_only_a_lost_ward_knows_…` holds both halves: they wait, and they decide as soon as one of them hears.

## Planted bugs
| | caught by |
| --- | --- |
| the ward writes on after a handover | Atomicity, seed 361 |
| recovery keeps the entries of an ended epoch | Conduct, seed 33 |
| a member with no replica takes itself for a new one | `an_added_host_founds_its_group_only_…` |
| a replica with a handover vouches | `a_guardian_that_holds_a_handover_…` |
| a group is dissolved while a host is in doubt | `a_removed_hosts_group_answers_…` |

The scripted tests ran before the simulator. Two rules are checked by nothing but the model: that a disk which was rebuilt during a handover still
counts as lost, and that a voter with a handover asks its own group.

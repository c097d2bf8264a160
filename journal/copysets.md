# Copysets

A group of four has no majority while two of its members are down. Guardians used to be chosen for an even spread of duties alone, so 400
hosts made 400 different sets of members, and almost any sixteen dead hosts stalled some group. That held up only the stalled group's own
work. With a coordinator log, a host that restarts after a crash may have to wait for a group elsewhere, so one stalled group matters to many.

The cure is known from storage systems (Cidon and others, *Copysets*, 2013): use few distinct sets. Hosts are divided into *copysets* of
four that guard each other. A stall is then a third as likely, and takes four groups when it comes.

## Figures
400 hosts on 100 machines. The last four columns are the percentage of 20,000 draws in which some group lacks a majority, when so many hosts are
down. A *change* is, with equal chances, a new host, a removed one, or one that is dead until it has lost its seats and then returns.
`cargo test -p amalgam-core --test copysets -- --nocapture` prints them, from the functions that `init`, the groups and the operator use.

| replicas | | sets | most duties | 2 down | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | the earlier placement, at `ad7c76d` | 400 | 3 | 2.2 | 13 | 50 | 95 |
| 4 | **as `init` places them** | 100 | 3 | 0.64 | 4.4 | 20 | 62 |
| 4 | after 10 changes | 108 | 4 | 0.67 | 4.4 | 21 | 63 |
| 4 | after 100 | 160 | 7 | 0.91 | 5.8 | 25 | 71 |
| 4 | after 1,000 | 321 | 8 | 1.8 | 11 | 43 | 91 |
| 4 | **and then `fleet regroup`**, 725 moves | 102 | 4 | 0.74 | 4.5 | 20 | 62 |
| 4 | 1,000 changes, regrouped after every 10: 2,660 moves | 102 | 4 | 0.85 | 4.3 | 20 | 62 |
| 4 | grown from 40 hosts | 370 | 6 | 1.3 | 8.3 | 35 | 85 |
| 4 | and then regrouped | 100 | 3 | 0.62 | 4.3 | 20 | 61 |
| 6 | the earlier placement | 400 | 5 | 0 | 0.14 | 2.3 | 20 |
| 6 | **as `init` places them** | 70 | 6 | 0 | 0.04 | 0.76 | 6.4 |
| 6 | after 100 changes | 131 | 11 | 0 | 0.07 | 1.1 | 9.4 |
| 6 | after 1,000 | 321 | 9 | 0 | 0.18 | 2.6 | 22 |
| 6 | **and then regrouped**, 1,277 moves | 69 | 6 | 0 | 0.07 | 0.75 | 6.4 |

The exact figure for two hosts and 100 sets of four is 0.75; the rest of the difference in that column is the noise of the draws. The fleets
that have changed end with 399 hosts, which is 99 copysets and three hosts that borrow their guardians. In 300 random fleets with edge hosts and
lopsided domains, `regroup` reached the fewest sets that are possible, and a second run moved nothing.

## Keeping them through changes
When a guardian goes, the other three groups of its copyset each need a successor, and should choose the same one. Their leaders do not talk to
each other. So each ranks the candidates alike: first a host that completes a set which is in use, then the one with the fewest duties, and then
by a hash of the members that stay. A removal thus adds no set.

A new host does add one, whoever guards it, until other groups give it seats. That takes moves which nothing forces.

| option | |
| --- | --- |
| leaders move guardians whenever that improves some score | no single move lowers the number of sets, since three groups must all move first. And a move deposes its ward, which aborts transactions at a time that nobody chose |
| a placement that is a function of the map alone | one removal shifts every later set, unless the order of changes is kept, and decrees have none |
| **a command, `fleet regroup`, which `add` and `show` point to** | one plan from one view of the fleet, by the function that `init` uses. It keeps whole copysets, and cost 2.7 moves for each change. If nobody ever runs it, the fleet drifts back to about the earlier placement, but no further |

## What we guessed wrong
- **That a new host should start with the guardians that the plan would give it.** That saves moves if `regroup` follows. If it does not, every
  plan makes the same choice, and after growing to 400 hosts one of them guarded 115 groups. A new host now picks its guardians as a group does.
- **That the same ranking is enough for the same choice.** A host copies one log at a time, and met other invitations with silence. So the second
  group took it for dead after 1.5 s and chose another. It now answers that it is engaged, and the leader chooses again a moment later. The leader does
  not simply wait, or all the groups that lose a failure domain would queue at the one host with the fewest duties.

## What it costs and saves
The three groups of a dead guardian are copied to one host in turn, where three hosts could copy at once. That takes three times as long,
after a grace of ten minutes. The successor has twice the usual duties until the next `regroup`.

A host's forces go to the same three peers whose logs it guards. So it keeps three links busy for replication where it had six, and its
appends can share a packet with its acknowledgements of theirs. That takes both to fall into one turn of its event loop, which
[an earlier model](quiet-hosts.md#fewer-fsyncs-on-a-busy-host) found too rare to save a packet at 150 transactions a second.

# Reopening a group from half of its replicas

Two dead hosts of four stall a group. The only command for that was the last resort, which takes one replica's word and promises nothing. Yet
every commit is on three replicas, so two sound survivors hold them all. An operator who has lost two machines of a
[copyset](copysets.md) should not have to accept a loss that need not happen.

## Options
We meant to give the last resort a better precondition: look at both survivors, and found the group anew from the better log. That is unsound.
The missing hosts may be back, or only out of the operator's reach. Between the look and the founding they and the other survivor are a majority, and
what they commit is erased. The last resort also erases the other survivor, so for a while one disk holds everything, and it stops a ward that was not chosen.

| option (reasoned) | |
| --- | --- |
| seal the survivors on disk, then look | sound. But a command that is interrupted leaves a group that cannot recover by itself, even with all its hosts back |
| let the survivors enter a new epoch with their whole logs, and let its gate pick the best | the old members may have committed a handover meanwhile, and the two epochs would erase each other |
| change Raft's voters to the survivors | the library counts a majority of them, which for three of six is too few. Leases and polls would count wrongly too |
| **an election and a handover in which all survivors take part** | Flexible Paxos: quorums need only meet each other. Every step is one that Raft allows, so nothing is stuck if it stops. It reuses pulls, handovers and the gate |

The operator's side is one function from the replicas' reports to the next order, which the command and the simulator share. If the best log already holds a handover,
that may be committed, so the survivors complete it instead of making their own.

## Three things that the survivors cannot settle
- **The other half could be reopened too,** since two quorums of two need not meet. So a decree first names the survivors, on most hosts of the fleet, and a
  command that finds the other half named refuses. The same decree [tells a survivor that has lost its disk](bugs/restored-survivor-forgot-its-vote.md) whom it must hear.
- **The missing hosts are two sound replicas of an epoch that has ended, and do not know it.** After an ordinary handover only one such is left. If a survivor then lost
  its disk, it would pass the gate on their word, and the three would go on. So the new roster is a decree too. The map is outside the log, and spreads over every new link.
- **A survivor may be a restored copy.** Only the gate shows that, and the gate needs a third replica. After a power loss, which is the main case, the survivors are at the gate.
  So the command refuses until the operator vouches for their disks. In case that is wrong, a missing host discards its replica when it returns. It might otherwise
  mix commits that the survivors never had with the new log, without anybody noticing.

## What went wrong
The simulator found one bug. A missing host that kept its seat, for want of a successor, stopped as "replaced" when it returned. It had discarded its replica, and the new one went by the
incarnation of the host's own group. The survivors still knew the discarded one's, which could be higher. The new replica now takes that over.

Reading found another. An empty replica waits for a silent member if those that answer have restarted too, since their disks may be old. After a power loss the
newcomer would thus have waited for the very ward that was missing. So the operator's word makes the survivors current. At first the gate did not wait for the others instead, which [could lose a commit](bugs/gate-skipped-members-after-a-reopening.md).

## How it is checked
In three seeds of a hundred the simulator cuts one survivor off while owners work, takes the other half away, and reopens whatever has stalled. Orders are late or lost, survivors lose
power, the operator may stop, and the missing hosts return at any moment or were never down. Sometimes a survivor is wiped, or there is one too few. No loss is excused.
There is no exhaustive model of it.

| planted bug | caught, in 2,000 seeds | and in `stories::reopening` |
| --- | --- | --- |
| the first survivor's log counts, not the best | Durability, seed 1567; Rest in four more | yes |
| one survivor too few | Rest, seed 297 | yes |
| a replica that is being rebuilt counts | DecidedInTime, seed 12 | yes |
| a survivor lacks records | not tried | yes |
| a missing member keeps its replica | not tried | yes |

While any survivor might be the one that lagged, only one seed caught the first. Now it is the one that will propose.

---
state: fixed
---
# A restart of a daemon kept the followers from completing a handover whose leader was lost

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A ward died between committing the move of a dead guardian's seat and announcing it, and the daemon of a guardian that stays restarted within about two seconds. Three of the new four replicas ran, and decided nothing.

## The cause
A follower [took part in the completion](unannounced-handover.md) only while it was in the handover's term and knew of no restart.

## The fix
It is enough that this was so once. The leader and enough such followers are a majority that has stored the handover, just as if the leader had counted them, and nothing later undoes a commit.
So a follower writes down that it has taken the handover, and says so from then on, also at the gate. [After a reboot the next epoch still waits](restart-in-an-unannounced-handover.md).

## What it costs
One more frame of promises on each follower in a move, with an optional field.

## Tests
`restarts_of_the_daemons_that_stay_delay_no_handover_that_was_never_announced`. The model `completion` has the new rule, and disks that are restored to the moment at which they took the handover.

## An independent check
By reading only: a restart or a lost disk of the leader, a taker or the leaver, a reopening in between, and hosts whose quorums differ. Whoever passes a gate first makes enough others unable to take the handover, so none undoes a completion.

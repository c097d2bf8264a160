---
state: fixed
---
# After a reopening, two lost disks were rebuilt from one that was old

New.
Found by the independent check of [another fix](survivor-restored-during-a-reopening.md).

## How it showed
A log was reopened, and made a commit that one survivor missed. Then the other survivor was restored, and both newcomers lost their disks. The group opened without the commit, where it would otherwise have asked for an operator. A story showed it.

## The cause
A replica that had no entry of the new epoch trusted survivors without proof. It took itself for a newcomer that had never had the log.

## The fix
Simply to ask for the operator stalled three stories of interrupted reopenings, in which nothing can have been lost. So the rule now has a proof. The first other member to be rebuilt needs the answer of every survivor, and each survivor writes down
which run of each member it answered first. If those are the present runs and only the survivors have logs, nothing has been committed in the epoch. One sound survivor is enough to show otherwise.

## What it costs
A survivor forces its promises once more for each member. If a newcomer restarts before it has the log, and a survivor has no proof of its disk, the group asks for an operator. Promises and answers at the gate have one more field.

## Tests
`newcomers_that_have_lost_their_disks_do_not_trust_a_survivor_that_may_be_old`.

## An independent check
By reading, and nothing was run. The proof holds while every other member is heard. **It does not hold for one that is removed**, whose incarnation never rises and for which the gate does not wait.
Let one newcomer be rebuilt from both survivors, and the second from the first and one survivor, unheard by the other. Those three commit. Then that survivor is restored, the second newcomer is wiped, and the first is removed as dead.
The sound survivor has answered only the last known run of each, so the group would open without the commit and without asking. That [was then reproduced and fixed](removed-newcomer-passed-for-unused.md).

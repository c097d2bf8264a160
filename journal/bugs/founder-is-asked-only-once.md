---
state: fixed
---
# The group of an added host never opens if its guardians heard the founder too early

Found by the simulator, with seeds 2199023255841, 4398046511393 and 37383395344673, once other changes had shifted its timing.

## How it showed
A host was added to a fleet with six replicas while two of its guardians were away. They came back, and three other guardians still counted as lost disks, for good.

## The cause
A guardian of six believes that the group is new only when the founder answers after enough others have. It never asks an up-to-date replica twice, so an early answer of such a founder was the last.

## The fix
A replica that still counts as lost goes on asking a founder. That costs a message in each round of that wait.

## Tests
`the_group_of_an_added_host_opens_although_its_guardians_hear_the_founder_first` fails without it. The three seeds no longer play the bug.

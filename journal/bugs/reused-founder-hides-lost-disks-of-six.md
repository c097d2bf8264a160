---
state: fixed
---
# With six replicas, a second use of an added host's first disk beside two lost disks could lose commits

Found by reading, and then played in a test.

## How it showed
Two guardians had missed the last commits, two had lost their disks, and the fifth was down. The host started again from the disk that `fleet add` had made, and the group opened without those commits.

## The cause
That disk says that the group is new. The two empty replicas believed it at once, and then counted as logs that had forgotten nothing.

## The fix
An empty replica of six believes it only once five have answered, none of them has an entry, and none knows of a run that the founder's disk lacks. An added host opens one round of questions later, about 50 ms.

## Tests
`a_restored_founder_does_not_hide_two_lost_disks_of_six_while_a_host_is_down`.

---
state: fixed
---
# The last resort went ahead on a log that worked

New.

Found by an independent tester of the operator's tools, on real processes.

## How it showed
All four replicas of a log ran and committed, but the operator's machine could not reach the ward and one guardian. `fleet refound --accept-data-loss` declared a guardian's copy to be the log, and the healthy ward stopped.

## The cause
The command counts the replicas that answer the operator. The survivor checked for itself only if it was the leader.

## The fix
A follower refuses at first too, and doubts its group. It agrees once that doubt is a second old and no leader has shown a majority since. The command asks again after three seconds, as it did for a leader.
That was not enough, and [a roll call has taken the place of the doubt](last-resort-took-silence-for-no-majority.md).

## What it costs
Three seconds for a last resort from a follower.

## Tests
`the_last_resort_is_refused_if_only_the_operator_misses_half_of_the_group`.

## An independent check
On real processes. The first case is refused. So were three tries each in seven others, on an idle log: the operator reached one or two members, with or without the ward and with or without `--from`, and in two the ward was really dead beside three guardians.
The build before went ahead in five of those seven.

Another tester found two cases in which it still went ahead beside a working majority, on real processes. [Both are fixed](last-resort-took-silence-for-no-majority.md). In both the operator reaches one guardian of the group.
- That guardian has lost only its link to the ward, and reaches the other two. They trust their leader and ignore its trial. In three runs of three, over a hundred confirmed commits were left on the other host only.
- That guardian was cut off, and is back between the command's two tries. Its verdict is kept for 30 seconds, whatever it hears. It went ahead in three runs of three, and one lost three commits.

Without the fault among the hosts it is refused.

---
state: fixed
---
# A deep chain of nested calls over slow links never commits

New.

Found by an independent tester of the transaction manager, on real processes.

## How it showed
With the defaults and round trips of 150 ms, a chain of nested calls over five hosts committed in 2.5 s. One over seven or nine always ended as `timeout`, although its owner allowed 60 s. Nothing is lost.
The same chains commit with `machines_are_never_set_back`, and over quick links.

## The cause
The root gives up on the votes after 3 s, so that it decides within 5 s. Prepare goes down the tree and the votes come up, and each is [pledged](../two-histories.md) before it leaves a host.
So each level costs three round trips and two forces in turn. That allows six levels at 150 ms, and about 30 at 30 ms.

## The fix
Stores now vote with their returns, so a chain of them needs no Prepare and commits at any depth. For other servers a level costs two round trips and one force, so nine hosts commit at 150 ms, and twelve do not.
More time for the votes would break the promise of a decision in 5 s.
To pledge only the root's Prepare would save a third, and to send it to all hosts at once a half. Either only moves the limit, and changes what keeps a machine that is set back from preparing in two histories.

The root has every host's ballot, and so knows the whole tree. It now sends Prepare straight to the hosts on the fifth level, the ninth and so on, and they answer it directly.
So no Prepare goes down more than four levels, and the votes take about 1.4 s at 150 ms at any depth. In the model the root asks every host directly, so that was already checked.

We did not let the root ask all hosts. A tree of up to four levels then still needs no link that its calls did not use. A deeper one goes by the tree wherever the root knows that it cannot reach a host.

## Tests
`a_chain_of_twelve_plain_servers_commits_over_round_trips_of_150_ms`, and the same with forty.

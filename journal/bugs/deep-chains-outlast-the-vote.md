# A deep chain of nested calls over slow links never commits

New. Open.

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
Left to try: the root asks every host directly and each answers it directly, which takes the same time at any depth. That changes the protocol, and the commit's model must show it safe first.

## Tests
`a_chain_of_twelve_plain_servers_commits_over_round_trips_of_150_ms` is expected to fail. The chains of four and nine such hosts pass, and so does that of twenty stores.

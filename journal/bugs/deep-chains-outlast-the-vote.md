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
None was built. More time for the votes would break the promise of a decision in 5 s.
To pledge only the root's Prepare would save a third, and to send it to all hosts at once a half. Either only moves the limit, and changes what keeps a machine that is set back from preparing in two histories.
Left to try: the root asks every host directly and each answers it directly, which takes the same time at any depth. That changes the protocol, and the commit's model must show it safe first.

## Tests
`so_does_a_chain_of_nine_hosts` is expected to fail. `a_chain_of_four_hosts_commits_over_round_trips_of_150_ms` passes.

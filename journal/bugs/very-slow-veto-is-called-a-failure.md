---
state: fixed
---
# A veto is reported as `failure`, and so retried, if its calls take over 3 s to return

Found while [the same bug with shorter delays](veto-climbs-a-deep-tree-too-slowly.md) was being fixed.

## How it showed
In a test, the last of a chain of 12 hosts vetoes, and each return takes 300 ms. The owner hears `failure`, so `transact` would run the transaction again. It is aborted everywhere either way.

## The cause
A veto counts only once every cancelled call has returned with its proof, and those climb one host at a time. Hosts give them up after 3 s, to keep the promise of a decision in 5 s.

## The fix
We had thought that a longer wait breaks that promise. It does not: the 5 s count from the request to commit or the loss of the owner, and here the owner is waiting for a call.
So while the owner is at work and the callees answer, hosts wait for the returns until the transaction's deadline. What is still unproved then is a true `timeout`.

The 3 s had also ended two waits that could never succeed. Both now end by themselves:
- A return whose proof has failed is given up at once.
- A stopped branch that has sent its return tells a caller that probes the call that it was lost. Before, it kept silent.

A vetoed transaction keeps its locks until its calls have returned, as it would if it were still running.

## Tests
`a_true_veto_reaches_the_owner_although_its_returns_take_over_three_seconds`, `a_veto_whose_returns_outlast_the_deadline_is_a_timeout` and `a_stopped_transaction_does_not_wait_until_its_deadline_for_a_return_that_was_lost`. The planted bug is `slow-veto-given-up`.

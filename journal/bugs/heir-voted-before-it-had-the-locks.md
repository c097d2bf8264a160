---
state: fixed
---
# After a rollback, a checkpoint's locks could go to a transaction that had already voted

New.
Found by the simulator, in seed 28587722349145 at `c99a8388`.

## How it showed
A store on a rolled-back machine kept the locks of an aborted transaction for as long as its host stayed closed. Nothing was lost, and no answer was wrong.

## The cause
A call or a Prepare for the next transaction of a chain tells a host that the checkpoint has committed, but only if that host's vote is forced. The machine was rolled back to before that force.
The host rightly did not commit, but passed the Prepare on all the same. The store had no locks for that transaction yet, voted read-only, and so was owed no end. It got the locks a moment later.

## The fix
The host refuses such a call or Prepare while the checkpoint is undecided there.

## Tests
`no_server_meets_the_next_transaction_of_a_chain_before_it_has_passed_the_locks_on`.

# A removed host's commit is forgotten while it is still prepared in PostgreSQL

New. Open.

## How it showed
A host dies with a commit prepared in PostgreSQL, and is removed. If nobody finishes that entry within `outcome_retention_s`, a day by default, `amalgam outcome` says "forgotten".
The entry and its rows stay as they are and a successor keeps refusing to start, but the operator must then learn the outcome from the transaction's other effects.

## The cause
The service's own log keeps the outcome for as long as the entry needs it, and that log goes with the removed host.

## The fix
None was built. The removal would have to keep the log's last commits, or the birth group its outcomes, until somebody says that the database has them.

## Tests
`a_removed_hosts_commit_is_remembered_while_it_is_prepared` is expected to fail. It also demands that the answer is never "aborted".

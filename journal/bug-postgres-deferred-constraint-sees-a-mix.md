# A deferred constraint is satisfied by a transaction that comes after its own

New. Open.

## How it showed
A transaction that only reads at one server, and leaves a deferred unique or foreign key in PostgreSQL, can commit thanks to a writer whose change it did not see at the first server. Both commit whole and the constraint holds, but no serial order explains the two.

In the test it reads a cell at one bank and takes a seat at another. The writer changes that cell and frees that seat.

## The cause
The constraint is checked at the vote, when servers that were only read may have let go. Two-phase locking allows no new lock then.

## The fix
None was built. [Trying the check early](bug-postgres-deferred-trigger.md), as for triggers, would lock the tables that it reads, and a parent row [must be able to commit](bug-postgres-deferred-constraint-is-stale.md) between a child's insert and its vote.
Left to try: a reply that says that its server will take locks at its vote, so that readers keep theirs until the decision, as they do at a checkpoint. That is an addition to both protocols.

## Tests
`nor_is_a_deferred_constraint` is expected to fail.

# After a VM rollback, `outcome` can call a transaction committed that only shares the id of one that was

Found by the audit. Fixed.

## How it showed
A machine was rolled back with its memory, under a hypervisor that shows no generation. It gave out an id again under which it had committed. The second owner could not commit, but `outcome` answered for the first.

## The cause
An id was given out before any other machine had heard of it.

## The fix
An owner gets its id only once an entry that names it is proved. A machine that has forgotten such an entry gets no other proved.
A transaction that was open at the snapshot still has one id in both histories, since it is one transaction.

Random bits in each id would take 64 bits for each of a day's outcomes, where a log keeps one, and the machine's randomness may go back too. A lease fails since its clock does.

## What it costs
A begin takes a round trip to the guardians, or a force after 10 idle seconds, and fails without a majority. It holds no lock meanwhile.
It takes six packets, unless it shares an entry with other work. [It cannot replace the proof of the first call](rolled-back-owner-is-told-of-anothers-commit.md).

## Tests
`a_machine_that_is_rolled_back_gives_out_no_id_again`.

---
state: fixed
---
# After a VM rollback, `outcome` can call a transaction committed that only shares the id of one that was

Found by the audit.

## How it showed
A machine is rolled back with its memory, under a hypervisor that shows no generation. It gives out an id again under which it had committed. The second owner is shown nothing and cannot commit, but `outcome` answers for the first.

## The cause
An id is given out before any other machine has heard of it. The rolled-back machine holds the same bits as one that was only paused, so it gives the same id.

## The fix
An owner learns its id only once a later entry of its root is proved, which only one history can achieve. Every reply waits for such a proof anyway, so ordinary work pays nothing.
[The design](../ids-and-outcomes.md) has each way in which an id reaches a user, and what was tried before.

## Tests
`a_machine_that_is_rolled_back_gives_out_no_id_again` and the other stories of `identity.rs`, and the SDKs' tests of that name. The simulator fails any run in which two owners come to know one id. The planted bug is `id-unproved`.

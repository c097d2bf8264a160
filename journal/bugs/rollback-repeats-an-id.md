---
state: open
kind: wrong answer
---
# After a VM rollback, `outcome` can call a transaction committed that only shares the id of one that was

Found by the audit.

## How it showed
A machine is rolled back with its memory, under a hypervisor that shows no generation. It gives out an id again under which it had committed. The second owner is shown nothing and cannot commit, but `outcome` answers for the first.

## The cause
An id is given out before any other machine has heard of it. The rolled-back machine holds the same bits as one that was only paused, so it gives the same id.

## What was tried
- A proof before each begin is sound. It [was built and undone](../proved-ids-and-rechecks.md). It adds a round trip and a log entry to every transaction, and no transaction could begin while guardians are slow.
  We then built it alone. A local commit took 12 packets on four replicas and 18 on six, half as many again. `commits_do_not_wait_for_guardians_that_stall…` still failed, so it was not kept.
- Random bits in each id are sound if the machine's randomness does not go back too. But a log keeps a day's outcomes at one bit each, and would need 64 bits or more, in a new format. Tokens, events and users' databases hold ids too.
- Leasing ids for a time fails, since the clock goes back with the machine.

No other way exists. An id that is given without a wait depends only on the machine's own bits, which are the same in both histories. And another host gets the same question from both owners.

## Tests
`a_machine_that_is_rolled_back_gives_out_no_id_again` is expected to fail, with six replicas.

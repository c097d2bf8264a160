# After a power loss, one group without a majority keeps the stores of all busy hosts closed

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
A store's group loses power while another group has no majority. The store stays closed until that one is back, although no transaction from there has ever called it.

## The cause
A store's newest commits may be on disk only at their birth hosts. Its log names every host that it has had news of, and not just those that called it, so it must ask them all.

## The fix
None was tried. Logging each birth host before the first vote to it would spare the wait for strangers, at one force for each new caller. The wait for real callers would remain.
`coordinator_log = false` avoids both.

## Tests
`after_a_power_loss_a_store_opens_without_a_group_that_never_called_it` and the audit's `a_restart_waits_for_nobody` are expected to fail. The first also demands that the store opens whole once the group is back.

# Damage to the newest frames of three disks at once stalls their groups

L5. Open.

## How it showed
If three hosts of a group each have damage in their log's last save or after it, which is about the last second of writing, or each lose a whole file, they all give up their logs and the group waits for an operator.
Their files are kept, but no command pieces the records together from them.

## The cause
Such a replica cannot tell what the damaged frames did to its ledger and promises.

## The fix
[Saves](bug-rot-on-every-disk.md) confine this to the newest frames. Left to try: a replica could keep the entries beyond a hole, and ask the others for the missing ones before it comes to the gate.
A smaller step is to keep the log up to the damage, as a lost disk, so that the last resort would give up only that second and not the whole log.

## Tests
`rotten_bits_in_the_last_records_before_a_power_loss_lose_nothing` is expected to fail.

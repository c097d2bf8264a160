---
state: fixed
---
# Beside a restored founding disk, no replica took the operator's word

New.
Found by the simulator.

## How it showed
In seed 8011564 of the simulator, an added host with three replicas went back to its first disk, and the fleet lost power while one guardian lagged.
The group asked for an operator's word and then refused it on every host, so only the last resort would have opened it.

## The cause
A founder tells empty replicas that they have forgotten nothing, so one whose disk is old may mislead them. Nothing recorded who had been misled, and every replica that had met it took its own disk for bad.

## The fix
A replica that believes a founder notes that in its promises, until it has passed the gate. Only such a one and the founder refuse the word.

## What it costs
The promises have one more field, for a moment. A replica that an earlier version left misled at the gate lacks it, and would take the word.

## Tests
`a_laggard_takes_the_operators_word_although_the_founding_disk_has_been_restored` and `an_empty_disk_that_such_a_founder_has_misled_does_not_even_after_a_reboot`.

## An independent check
Stories with three and four replicas, every host as the last to start and a founder on another machine found [an older hole beside this fix](restored-founder-hides-a-lost-disk.md). The fix itself was checked by reading only, and nothing was found.

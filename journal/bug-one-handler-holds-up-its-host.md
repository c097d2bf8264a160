# One handler that cannot be validated keeps everybody from committing on its host

New. Open.

## How it showed
After a new era, no owner is handed a reply from a healthy host while an unrelated transaction with a call in hand there cannot be validated, at worst until its deadline. It takes an earlier host of that transaction that answers pings but can force nothing, as with a hung disk and a dead guardian, or one lost request while the transaction keeps making other calls to the host.

## The cause
A host [clears an era](bug-handler-sees-a-mix.md) only when all its handlers are validated. A validation gives up only on a host that is silent, and is repeated only while its branch stands still.

## The fix
Tried: `needs_watching` holds for a clearing branch however busy it is, and `find_fault` aborts one at its sixth repeat without news, counted from the start of the clearing. Both stories then pass. But with it
`with_the_defaults::so_do_smaller_fleets_and_those_with_leases_or_without_guardians` failed in three versions of three, the last of which did not give up during a slow start. Whether the rule harms a full network or only moves
the seed of [a recovery that is fragile](bug-polls-of-seconds-became-usual.md) is left to find out, over many seeds.

## Tests
`a_writer_does_not_wait_for_ever_on_a_handler_whose_earlier_host_has_a_hung_disk` and `nor_on_one_whose_transaction_keeps_making_other_calls` are expected to fail.

# A handler can see a mix, in a transaction that is bound to abort

W16. Open.

## How it showed
After a transaction has lost a lock on some host, by a crash or a cut, one of its handlers may read the old value of one key beside the new value of another. The owner is not shown that reply and the
transaction aborts, but whatever the handler does outside the transaction stays.

## The cause
Only the root knows all the hosts that a transaction has been to, so only replies to the owner are validated. A handler's own reads, and the replies to its calls, are not.

## The fix
No fix has been tried yet. Validating the replies to nested calls would mend the story below, but not a handler that compares its argument with its own data. For that a host must deliver no call until
the root has validated the transaction through the host's era, and must not vouch for a later era to any writer while a call that was validated through an earlier one is still in hand.

A rejection that the owner catches is a reply, and is validated as one. It may be out of date until `confirm`, but it is no mix.

## Tests
`a_handler_is_shown_no_mix_by_its_own_calls` is expected to fail.

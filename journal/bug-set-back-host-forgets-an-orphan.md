# A machine that is set back can forget a call, whose handler is then shown a mix

New. Open.

## How it showed
If a machine is set back with its memory to a moment before a call that is still at work, and its transaction then aborts, that call's handler may see a mix until its host next asks about the transaction, which takes about a second.
No owner is shown it, but whatever the handler does outside the transaction stays.

## The cause
A root calls an abort final once it knows of [no orphans](bug-handler-sees-a-mix.md). A call is pledged only if it carries its own host's voucher, and nothing is forced before an abort is called final.

## The fix
None was built, for lack of time. An era for each abort would do, but [feeds back in a jam](doomed-readers.md#what-it-costs). Left to try: pledge every call that carries any voucher, and each word that a call is over or an abort final.
That costs a force for nearly every call.

## Tests
`a_birth_host_that_is_set_back_leaves_no_orphan_to_be_shown_a_mix` is expected to fail.

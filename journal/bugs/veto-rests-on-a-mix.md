---
state: fixed
id: W16
---
# A veto could rest on a mix

W16.
Found by the independent reviews of `7223469`.

## How it showed
After a transaction had lost a lock on some host, a server could veto it because of values that never stood together. The owner heard `vetoed` with that text, which `transact` does not retry.

## The cause
Only replies to the owner were validated, and an abort was passed on as it came.

## The fix
[No handler is shown a mix](handler-sees-a-mix.md) any more, so no veto can rest on one. That includes PostgreSQL's deferred checks, which run in a last call.

## Tests
`a_veto_that_may_rest_on_a_mix_is_not_passed_on`. It used to insist that the doomed call reach its server, which is itself the mix. Now the server vetoes if it is called, and the assertion is the same.

## An independent check
This story and `a_handler_is_shown_no_mix_by_its_own_calls` were run, as they are now, on the sources of 094eee6. Both fail there, with `vetoed` and with the reply that is the mix, so they are as strict as before.

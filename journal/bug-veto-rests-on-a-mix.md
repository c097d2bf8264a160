# A veto can rest on a mix

W16. Open.

## How it showed
After a transaction has lost a lock on some host, a server may veto it because of values that never stood together. The owner hears `vetoed` with that text, which `transact` does not retry.

## The cause
An abort carries no era, and the root passes it on without validating it.

## The fix
No fix has been tried yet. [Keeping handlers from seeing a mix](bug-handler-sees-a-mix.md) would end this too. By itself it needs the era in aborts and objections, and a root that validates before
it reports a veto, and says `failure` if a lock was lost.

## Tests
`a_veto_that_may_rest_on_a_mix_is_not_passed_on` is expected to fail.

---
state: fixed
---
# A store that was full of saved replies refused plans for ever, although those had expired

Found by an independent check.

## How it showed
With `log_mib = 8`, 18 plans with idempotency keys and replies of 200 kB filled a store. After all their keys had expired, a further plan still aborted as `overload` for all of its 60 s.
One `transact` with a key made room. No answer was wrong.

## The cause
An SDK deletes expired results after an overload, if the plan's report says that there are some. Only the report of a plan that aborted before its last reply said so.
But a full store refuses at the commit, when the report with the replies has gone out.

## The fix
That report says so too.

## Tests
`the_owner_hears_of_expired_results_although_their_store_refuses_only_at_the_commit`.

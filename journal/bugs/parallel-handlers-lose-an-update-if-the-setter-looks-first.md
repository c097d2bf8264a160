---
state: fixed
---
# Parallel handlers lose an update one hop away if the store's setter looks at the key before it writes

Found by an independent check.

**How it showed.** Two handlers each got a balance by one call, and set it by another, which first checked that the account exists. 0 + 1 + 1 committed as 1.

**Cause.** [The check](parallel-calls-lose-an-update-one-hop-away.md) took any read for the handler's own, although the handler had chosen its value before that call.

**Fix.** A read counts for its callers only once its call is over. A call that reads and writes passes only if its caller has no outdated read that it has not yet acted on.

**Cost.** A store cannot tell that setter from a sound increment. So handlers that each check a key and then increment it are vetoed if they interleave, and `transact` then [runs them one by one](parallel-tasks-race-between-their-calls.md).

**Test.** `a_setter_that_looks_first_hides_no_lost_update`.

The same check also vetoed a lone handler that wrote a key itself, between two calls that came back to its store. `call_that_comes_back_may_change_what_its_caller_has_read` now covers that.

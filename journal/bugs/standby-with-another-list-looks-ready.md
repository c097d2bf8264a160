---
state: fixed
---
# A standby with another list of callers counted as ready, and then vetoed everybody or admitted too many

Found by an independent check, on real processes.

## How it showed
A move to a standby without the list succeeded, all calls were vetoed, and every check exited with 0. A failover to a wider list gave a revoked right back.

## The cause
A copy recorded only that there was a list, and only the judge of calls looked at that.

## The fix
A copy records the list's digest. `Lists::closure` is the one test for calls, failover, `service list`, `services`, `status` and the metric. A reload on the serving host makes its list the one that counts.

## What it costs
Eight bytes in a copy, from protocol 13. A failover between two steps of a change of the list closes the service until a reload, or until its former host is back. `reload` [waits for that record](reload-succeeds-before-its-list-is-logged.md).

## Tests
`a_standby_with_another_list_is_not_ready_and_gets_no_move` and `a_failover_to_a_wider_list_gives_no_right_until_an_admin_has_reloaded_it`.

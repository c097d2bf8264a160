---
state: fixed
---
# The PostgreSQL proxy drops a function's setting for the session if that code could also make it locally, so the next transaction runs under the former value.

Found by an independent check.

## How it showed
A block had `SET LOCAL app.a` in one branch and `SET app.a` in another, and ran the second. After the commit, the session had its former value. So it was after a nested function, a trigger, a view or dynamic SQL.

## The cause
PostgreSQL shows a setting's value, but not how long it lasts. The proxy read only the functions that a statement named, and dropped whatever it was unsure of.

## The fix
It finds all the code in a statement's reach, and reads back what that may have set. If that code does not agree on the scope, PostgreSQL is asked after the commit. A joined transaction has not ended by then, so its `COMMIT` is refused. So is a session's setting with a computed name. [The design](../postgres-session-state.md) says why a client gets no session of its own.

[One kind of dynamic SQL](postgres-setting-that-nothing-spells.md) is still missed.

## What it costs
One query of the catalog for each statement that names no key. A transaction of the proxy's own whose client has settings now resets its connection. Neither was timed.

## Tests
`a_setting_lasts_although_its_code_could_also_make_it_locally` and `a_setting_that_nested_or_dynamic_code_makes_lasts_or_is_refused`.

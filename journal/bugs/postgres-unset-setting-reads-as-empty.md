---
state: fixed
---
# Through the PostgreSQL proxy, a setting of your own read as empty or as null, depending on what other clients had made

Found by an independent check.

## The cause
Once a session has heard a name such as `app.tenant`, nothing makes PostgreSQL forget it, not even `DISCARD ALL`. Its value is gone. But `current_setting` gives `''` where a new session gives null or an error.

## The first fix
Only a new session is free of the name. To close each one that has heard any would cost row security a backend in every transaction. But a client's own session would keep the name too.
So the proxy notes the names that each client and each connection has heard. A client gets a connection that has heard none but its own, or else a new one. That connection is told the client's other names, since the opposite mistake was made too: null where PostgreSQL gives `''`.

Nobody reads back what a failed statement has set. So its connection is then asked for the names that it, or any stored function, spells.

## What that cost
A client's first transaction needs a new backend if all idle ones have heard a name that it has not. So may every transaction, if clients with different names outnumber the pool, or each connects anew and makes its setting only in a function or after its first query. An independent check measured a fifth of the requests then: 93 in 4 s, against 470. A first `SELECT set_config(..)` cost as much, so its name now counts before it runs. Clients that set nothing pay nothing. A failed statement that is not keyed costs one more query.

## What that left
The calls of one transaction must share its session, to see its writes. So a client reads `''` for a name that an earlier client of that transaction has heard. No other session has that transaction, and to refuse the read would refuse row security to two services that one transaction calls.

A name that [nothing spells](postgres-setting-that-nothing-spells.md) is not noted, nor one that only a function's `SET` clause makes, nor one that only a deferred trigger makes at the commit. A service in Rust counts as one client.

## The fix
[Settings are declared](../postgres-declared-settings.md), and every session hears all their names as it begins. So a declared setting is empty for every client until that one sets it, and any other is refused. The first fix is gone.

## Tests
`a_declared_setting_is_empty_whatever_other_clients_have_done`, `a_setting_that_is_not_declared_is_refused_by_its_name` and `clients_that_make_a_setting_in_every_transaction_keep_their_backends`.

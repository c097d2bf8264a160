---
state: open
kind: wrong answer
---
# Through the PostgreSQL proxy, a setting of your own reads as empty, not as null, if another client of the same transaction has made it

Found by an independent check. Fixed, but for clients that join the same transaction.

## The cause
Once a session has heard a name such as `app.tenant`, nothing makes PostgreSQL forget it, not even `DISCARD ALL`. Its value is gone. But `current_setting` gives `''` where a new session gives null or an error.

## The fix
Only a new session is free of the name. To close each one that has heard any would cost row security a backend in every transaction. But a client's own session would keep the name too.
So the proxy notes the names that each client and each connection has heard. A client gets a connection that has heard none but its own, or else a new one. That connection is told the client's other names, since the opposite mistake was made too: null where PostgreSQL gives `''`.

Nobody reads back what a failed statement has set. So its connection is then asked for the names that it, or any stored function, spells.

## What it costs
A client's first transaction needs a new backend if all idle ones have heard a name that it has not. So may every transaction, if clients with different names outnumber the pool, or each connects anew and makes its setting only in a function or after its first query. An independent check measured a fifth of the requests then: 93 in 4 s, against 470. A first `SELECT set_config(..)` cost as much, so its name now counts before it runs. Clients that set nothing pay nothing. A failed statement that is not keyed costs one more query.

## What is open
The calls of one transaction must share its session, to see its writes. So a client reads `''` for a name that an earlier client of that transaction has heard. No other session has that transaction, and to refuse the read would refuse row security to two services that one transaction calls.

A name that [nothing spells](postgres-setting-that-nothing-spells.md) is not noted, nor one that only a function's `SET` clause makes, nor one that only a deferred trigger makes at the commit. A service in Rust counts as one client.

## Tests
`a_setting_that_only_another_client_has_made_is_null` and `clients_that_make_a_setting_in_every_transaction_keep_their_backends`.
`a_setting_that_only_another_client_of_the_same_transaction_has_made_is_null` is expected to fail.

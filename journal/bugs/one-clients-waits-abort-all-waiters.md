---
state: fixed
---
# One client's waits had every other waiter on a host aborted

Found by an independent check.

## How it showed
A client kept 1,000 readers and a waiter on keys of its own, in two stores. Every wait in a third store then aborted as `overload`.

## The cause
Claims count against the server, its user and the host, and whoever came next was turned away. The guard also kept its own count of them, which missed the claims that a sweep had dropped, and so crept up for as long as the server ran.

## The fix
The detector keeps the only count. At a limit, [the caller who has most gives way](../who-gives-way.md). A sweep that must ration a server's waits also takes them from that caller first.

## Tests
`the_caller_whose_waits_take_most_room_gives_way`, `one_users_many_waits_at_another_server_give_way_to_a_second_users_wait`, and the tests in `crates/wire/src/shares.rs`.

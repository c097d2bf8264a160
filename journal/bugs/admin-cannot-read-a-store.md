---
state: fixed
---
# `amalgam store` refused an admin who was not also a client

Found by an independent check, on real processes.

## How it showed
It said that the user was not among `access.clients`.

## The cause
Reading takes a snapshot, and only clients could begin one.

## The fix
An admin may begin a snapshot, and make the requests that read a store. It still cannot call a handler.

## What it costs
Nothing.

## Tests
`an_admin_that_is_no_client_may_read_a_store_but_call_no_handler`.

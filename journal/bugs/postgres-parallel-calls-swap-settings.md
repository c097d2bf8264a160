---
state: fixed
---
# Parallel calls to a Rust service ran under each other's settings

Found by an independent check.

## How it showed
Each chose its tenant's schema with `SET LOCAL`, and then inserted. One tenant's row was committed to the other's table.

## The cause
Calls share their transaction's connection. Only the proxy gave each call its own settings.

## The fix
A call is vetoed if another has changed a setting between two of its statements, unless that only repeated its own `SET`. `transact` and plans then make the calls one by one. To put the settings back instead would need their names, which PostgreSQL does not list for a user's own.

## What it costs
Such parallel calls cost a second try. A handler that goes on after a nested call has changed a setting is vetoed.

## Tests
`no_call_goes_on_under_another_calls_settings`.

---
state: fixed
---
# The proxy's list of callers did not cover work outside a join

It was a known limit, and an independent check showed it.

## How it showed
A user whom `[access.calls]` left out had the proxy's password, as each service that joins has. It wrote outside a join, and that committed.

## The cause
The proxy owns such a transaction, so the daemon saw a call by the service's own user.

## The fix
The kernel says which user a local client is: for a Unix socket by its credentials, and for TCP by one lookup with `sock_diag`. Before each transaction of its own, the proxy asks the daemon what the list gives that user. A reader's work is read-only. Anybody else may do only what a connection that has not joined may: make settings, and read the catalog without its statistics.

A second password for such work was the other option. It would have been one more secret, and would not have told readers from writers.

## What it costs
One question to the daemon for each transaction that joins nothing. With a list, a client on another machine has no user, so it works only within joins. A daemon of 0.4.0 cannot be asked, so the list covers such work once the daemon is upgraded too.

## Tests
`a_list_of_callers_covers_work_outside_a_join` and `a_local_client_is_known_only_while_its_socket_is_open`.

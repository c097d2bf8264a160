---
state: fixed
---
# A collector's password was written to the log, and was not sent to the collector

Found by an independent check.

## How it showed
With `traces = "http://user:password@..."`, the collector answered 401, and the warning held the whole URL.

## The cause
The HTTP client ignores that part of a URL.

## The fix
The user and password are taken out of the URL when it is read, and sent as basic authentication. The warning names only the machine and port, since a path or a query may hold a secret too.

## Tests
`a_collectors_password_is_sent_to_it_and_is_not_logged`.

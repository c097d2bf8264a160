---
state: fixed
---
# `restore --service` gave a named service in place of a plain server of that name

Found by an independent check.

## How it showed
No command could restore the plain one.

## The cause
Both went into one map by host.

## The fix
The plain server wins. The service also goes by its server's name.

## What it costs
Nothing.

## Tests
`a_plain_server_is_restored_before_a_service_of_the_same_name`.

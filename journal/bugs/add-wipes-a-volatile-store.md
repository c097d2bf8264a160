---
state: fixed
---
# `service add` emptied a volatile store on the standby

Found by an independent check.

## How it showed
A running volatile store had values. Its host was accepted as a standby, and the process was evicted.

## The cause
"No records" was taken for "no data".

## The fix
See [the fresh commit](add-overwrites-a-fresh-commit.md): a process that has been called counts as having data.

## What it costs
Nothing.

## Tests
`a_standby_whose_own_server_has_just_committed_is_refused`.

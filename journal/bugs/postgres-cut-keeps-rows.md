---
state: fixed
id: H11
---
# After a cut from its database, an aborted transaction kept its rows

H11.
Found by the independent reviews of `7223469`.

## How it showed
A transaction aborted while the network to PostgreSQL was cut for minutes. Its backend never heard, and held its rows for hours.

## The cause
The adapter tried once to roll back, and then dropped the connection. The janitor ended only the backends of earlier runs.

## The fix
Every backend whose connection is dropped without a clean end goes to the janitor, which terminates it until it has gone.

## Tests
`the_rows_of_an_abort_are_freed_when_a_cut_is_mended`, the first reproducer. The other, with a real cut of 150 s between two network namespaces, passes too.

## An independent check
Its test passed again, and reading the change found no way round it.

---
state: fixed
---
# A `DROP TABLE` beside reads of that table ended the proxy's process

Found by an independent check.

## How it showed
A job made and dropped a table while clients read it by key. After some tens of drops the proxy panicked.

## The cause
PostgreSQL's functions give null for a table that has just gone. The adapter read its own queries' rows with `Row::get`, which panics on a null, in over a hundred places.

## The fix
Its queries now give a `Record`, which has no method that panics. A table whose description has a null counts as not recognised, so the statement takes the wide way and gets PostgreSQL's own error. Any other surprise aborts that one transaction as a `conflict`.

## What it costs
Nothing.

## Tests
`a_null_from_the_catalog_ends_no_more_than_a_statement`.

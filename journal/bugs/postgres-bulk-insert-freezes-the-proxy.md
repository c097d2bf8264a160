---
state: fixed
---
# One large `INSERT` took gigabytes of memory, and stopped the proxy for seconds

Found by an independent check.

## The cause
The proxy built all its tokens and its tree.

## The fix
It splits a text with a lexer that copies nothing, and parses none over 256 KiB.

## What it costs
A longer statement is not keyed.

## Tests
`a_bulk_insert_takes_little_memory`.

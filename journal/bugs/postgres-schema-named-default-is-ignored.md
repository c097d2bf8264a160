---
state: fixed
---
# `SET search_path TO "default"` reset the path

Found by an independent check.

## The cause
The proxy dropped a name's quotes before it looked for keywords. It also took `schema.x` and `session.x` for keywords.

## The fix
A name in quotes, or before a dot, is no keyword.

## What it costs
Nothing.

## Tests
`a_name_in_quotes_or_before_a_dot_is_no_keyword`.

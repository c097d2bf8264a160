---
state: fixed
---
# A default or a check that gave a query to one of PostgreSQL's own functions read without a lock

New.
Found by the independent check of [another fix](postgres-address-by-another-spelling.md).

## How it showed
A column's default called `query_to_xml` on another table. After a plain `INSERT`, that table stayed free to change. So it did with a check, and with a domain's default or check.

## The cause
A write counts as plain unless its table depends on a function that may read, and the catalog notes no dependence on PostgreSQL's own functions. The search for [reads by address](postgres-address-beside-an-insert.md) left out defaults and checks too.

## The fix
Both now look for those functions in the parsed code of defaults, checks and domains. The second also looks at a policy's `WITH CHECK`, for which there is no test.

## Tests
`so_is_one_that_a_default_or_a_check_gives_to_postgres_as_text`, all five of whose cases failed before.

## An independent check
Ten more forms were tried, among them domains of domains, an array, a view's default, a partition, `SET .. = DEFAULT`, a policy's `WITH CHECK`, `schema_to_xml` and `ts_rewrite`. Each locked the table that it read.

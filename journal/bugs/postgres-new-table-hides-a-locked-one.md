---
state: fixed
---
# One transaction could read two different tables, or types, by one name

Found by an independent check.

## How it showed
It ran the same query twice, got two answers, and committed. Between the two, another transaction had committed one of these:

- a table of that name, made in or moved to an earlier schema of the search path;
- a domain or a composite type, dropped and made anew;
- a change to what `regclass`, `schema_to_xml` or `json_populate_record` had looked up.

## The cause
PostgreSQL locks the table that a name led to, and not the name. The adapter took `ALTER` of a type for a change to the code, but not `DROP`. And it did not know that those functions read the catalog.

## The fix
A transaction that makes or changes a relation also locks the tables of that name in `public` and in its own search path. `DROP` counts as `ALTER` does. Those functions, and the casts like `regclass`, lock the catalog. [Other search paths](postgres-name-changes-its-meaning.md) were fixed later.

## What it costs
A migration of a tenant's table waits for the users of a table of that name in `public`. A statement whose stored code has such a cast may run twice, as one that reads `pg_class` does.

## Tests
`a_name_keeps_its_meaning_while_its_reader_is_open`.

---
state: open
kind: wrong answer
note: >
  It takes a migration beside an open reader. Names with their schemas are safe, but for a table that is used only as a type.
---
# A new PostgreSQL table can hide one that an open transaction has read, if that is not in `public` or in the migration's search path

Found by an independent check, with [the cases that are fixed](postgres-new-table-hides-a-locked-one.md).

## The cause
A reader locks the table that a name led to, and not the absence of that name in the earlier schemas of its search path. So its next read may find another table. The same holds for a view or a type that is hidden. And a table that is used only as a type, as in `(NULL::t).*`, is not locked at all.

## Why it is open
| option | verdict |
| --- | --- |
| The migration locks the tables of that name in all schemas | With a schema for each tenant, to add one would stop all others |
| Each reader claims that the name is absent from the earlier schemas | It should work, and was not built. The default search path has such a schema, so it costs every statement a claim |

## Tests
`no_table_hides_one_that_is_only_in_its_readers_search_path` is expected to fail.

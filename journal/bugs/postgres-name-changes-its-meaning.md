---
state: fixed
---
# A new PostgreSQL table can hide one that an open transaction has read, if that is not in `public` or in the migration's search path

Found by an independent check, with [the cases that were fixed first](postgres-new-table-hides-a-locked-one.md).

## The cause
A reader locked the table that a name led to, and not the absence of that name in the earlier schemas of its search path. So its next read could find another table. The same held for a view or a type. And a table that was used only as a type, as in `(NULL::t).*`, was not locked at all.

## The fix
| option | verdict |
| --- | --- |
| The migration locks the tables of that name in all schemas | With a schema for each tenant, to add one would stop all others |
| Each reader claims each name in each earlier schema | A claim for every statement, also with the default path |
| **Each reader claims the earlier schemas, once** | Chosen. A migration waits for that only where it makes a name that another schema has too |

The path comes with queries that the adapter makes anyway. A simple statement claims nothing if only `public` can be hidden, since a migration locks such a table. If a function has the schema in a search path of its own, the migration waits for all who run functions.
A statement claims the catalog if it has no lock on a table that it casts to, or that a function's declarations name. To change the columns of a table that a column or a function has as its type counts as a change of a type.

## What it costs
No round trip for a simple statement. Any other takes one more if it has a cast or a declaration. A migration takes two more queries for each statement, and two as it commits.

## Tests
`no_table_hides_one_that_is_only_in_its_readers_search_path`, `nothing_that_a_reader_has_named_is_hidden_or_changed_whatever_its_search_path` and `a_new_tenant_waits_for_no_reader_of_another`.

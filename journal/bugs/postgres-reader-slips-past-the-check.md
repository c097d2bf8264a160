---
state: fixed
---
# A reader could still set a sequence back, or end other sessions

Found by an independent check.

## How it showed
With the readers' password, each of five statements did one of those.

## The cause
[The check of a reader's code](postgres-reader-acts-beyond-read-only.md) read each otherwise than PostgreSQL.

| statement | what the check missed |
| --- | --- |
| `RESET "TRANSACTION_READ_ONLY"` in a block | A setting's name has no case, even in quotes |
| `set_config($1, ..)`, with a name of type `char` that ends in a space | The cast to `text` drops the space |
| `EXECUTE function OPERATOR(..) ''`, where `function` is a variable | It passed for a trigger's `EXECUTE FUNCTION f()` |
| `crosstab('..')`, `connectby` and `xpath_table` | They run SQL, although they are stable functions in C |
| `table_to_xml` or `schema_to_xml`, beside a view that signals | No name in the statement leads to that view |

## The fix
A setting's name counts in any case, and a parameter is harmless only if it is spelled as a name. `EXECUTE` is dynamic wherever PL/pgSQL allows that command. The queries of `crosstab` are read as code, also in a view, and must be constants. An export to XML counts as reaching every view and policy.

## What it costs
Readers lose `connectby` and `xpath_table`, which put SQL together from pieces. A stable function in C from any other extension is still trusted to run no SQL that it is given.

## Tests
`a_reader_cannot_reach_what_read_only_mode_allows`, `no_extension_runs_for_a_reader_what_it_may_not_run_itself` and `dynamic_sql_is_hidden_unless_its_form_is_spelled`.

# Ordinary SQL locks keys, not tables

## The problem
Only a statement in one spelling locked its row: no alias, no qualified column, no `IN`. A key that found no row, a condition such as `AND qty >= 1` that passed its row over, and `ON CONFLICT DO NOTHING` each locked the whole table.
ORMs write exactly those. On different rows that cut 220 commits a second to 22.

## The parser
| option | verdict |
| --- | --- |
| Grow our own tokenizer | It had 580 lines and knew no alias. Each new form is a new way to misread |
| `pg_query`, PostgreSQL's own grammar | It cannot misread. But its build needs libclang, on the machine of everybody who uses the crate |
| **`sqlparser`** | Chosen. Pure Rust. It may differ from PostgreSQL, so `shape.rs` accepts a short list of forms, and gives up on backslashes, odd white space and an `OR` that is not in brackets. A miss costs only a table's lock |

## A key that no row has
| option | verdict |
| --- | --- |
| Insert a row with that key and delete it | PostgreSQL would then make every writer wait, even another session. But the row must pass every check, trigger and foreign key, and two readers would stop each other. Not built |
| An advisory lock on a hash of the key | It survives `PREPARE`. But a serial column's value is not known beforehand, and "any key" needs two modes that each share with themselves and not with the other, which advisory locks lack. It also costs every insert a statement, and room in the shared lock table. Not built |
| **Claims in the adapter** | Chosen. A database has one service, so its memory sees every transaction. A value that is not known matches any, which covers serials, triggers and unlocked statements with one rule. It costs a writer no round trip |

Claims die with the service, and with a part whose commit is left to the janitor. Statements already waited for all that an earlier run had prepared, and now wait for those too.

A writer waits for absences before it writes, and claims only afterwards. Claiming first was our first design. On paper it deadlocks with a reader that has locked the table, and then looks the writer's key up.
Only claiming afterwards deadlocks with the commonest pattern of all, a reader that goes on to insert its key.

A table's lock also stopped sessions that bypass the adapter, and a claim cannot. So a transaction looks for its absent keys again before it writes their table and before it votes, and aborts if a row that is not its own has one.
We first meant to look from another connection, where the transaction's own inserts do not show. That one can queue behind a change to the table, and lacks the handler's role. The row's `xmin` tells the same on the transaction's own.

## A row that the condition passes over
It is locked by a second statement, and the first runs again. An exclusive lock made a victim where there had been no cycle (`a_writer_that_may_not_want_the_row_makes_no_victim_there`). A shared one would make all
who wait for a restock deadlock once it comes. So it is shared if that needs no wait, and exclusive otherwise.

## Triggers
Any trigger on a table used to count, and any foreign key to it with `ON UPDATE CASCADE`, which some ORMs write by default. Now only those count that the statement's verb and columns can fire.

## Left out
[A later entry](postgres-values.md) adds lookups by any index, and joins.

A lookup by a column that is not unique, such as an order's lines, still locks the table. Claims could name it as they name a key, but the check before the vote would have to compare sets of rows. Joins and partitioned tables do too.

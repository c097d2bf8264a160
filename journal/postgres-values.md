# A read by an index locks its values

## The problem
Only a unique key spared a table its lock. So bookings that summed one customer's invoices and then added one all took `SHARE`, and all waited for each other to insert.
At 50 a second, for 150 different customers, 143 committed, after 1,556 retries and with a median of 34 s. PostgreSQL's own `SERIALIZABLE` needs no retry there.

## Options
| option | verdict |
| --- | --- |
| PostgreSQL's `SERIALIZABLE` | It orders one database only, and its order need not be that of the other servers |
| Each writer claims the old and the new value of every indexed column | The old value is not in an `UPDATE .. WHERE id = $1`. Every write would need a query for it, and a trigger's writes have none. Not built |
| Lock the parent row of a foreign key | An insert does wait for that. But it needs such a key, an exclusive lock, and checks that are not deferred, as Django's are. Not built |
| **A claim on the value, and PostgreSQL's own locks on the rows that have it** | Chosen. The claim is that of [an absent key](postgres-keys.md), and keeps rows from entering. The row locks keep them from changing or leaving, also by a trigger or another session. A writer pays no round trip |

## Why it has no phantom
A reader claims first, and locks the rows afterwards. Whoever has given a row that value has either claimed it before, and has ended by then, or claims later and waits without having committed. A value that the adapter cannot spell exactly matches every value.

A writer claims only indexed columns, so a reader may rely only on an index that every running writer knows. PostgreSQL calls one valid only after all earlier writers have ended. So writers count every index, and readers only valid ones.

A join is locked table by table. Locked rows cannot change, so their columns name the next table's rows. A left join's `ON` says nothing about the tables before it.

## Sessions that bypass the adapter
The table's lock stopped those too, and a claim does not. So a transaction keeps the addresses of the rows that it locked, and aborts if a set has another row that is not its own. It looks before its vote, before a statement that it cannot see into, and at each row that it is about to change.

- To compare counts was the first idea. A row that the transaction has deleted then hides a stranger.
- So did a snapshot: it does not list subtransactions.
- To check whole sets before each write takes quadratic time in an ORM's loop. And it misses a row that enters while the write waits for it.

A row that such a session adds and removes again between two looks goes unnoticed, as for an absent key.

## Upgrades
Two bookings for one customer still deadlock. The adapter does not hear why a transaction has aborted, so it notes the table that it was asking to write, under the age that all its tries share. The next try reads that table exclusively.

## Results
Debug builds on four cores of a machine with a load average of 95, one run each:

| 150 bookings at 50 a second | retries | median |
| --- | --- | --- |
| by the index, before | 1,556 | 34 s |
| by a key, before | 0 | 0.28 s |
| by the index, now | 0 | 0.40 s |
| by a key, now | 0 | 0.23 s |

Two tests in `crates/cli/tests/postgres/sets.rs` let PostgreSQL judge. In one it says which random writes change a random read's answer, and those must wait, in both orders. In the other it runs concurrent transactions again, one after the other, and must give the same answers.

## Left out
Ranges, subqueries, partitioned tables, and columns of other types, such as dates, booleans and enums. Such a column may still be among a statement's conditions. `pg_query` was not tried again: it still needs libclang.

# Winning back what the fixes cost Python and PostgreSQL

[The fixes after 0.4.0](cost-of-the-fixes-after-0.4.0.md) made the proxy, a Python store and a Python owner slower. No check was taken away to win that back.

## PostgreSQL
The server's log showed the same statements as 0.4.0, but for the subquery on `pg_index`. A writer had that prepared, and a reader sent it as text, so it was planned for each transaction.
It is now prepared for readers too, unless the transaction ran code, which could have deallocated it.

A profile of the proxy had a tenth of its time in `memmove`. A vote's future took 18 kB and a statement's 38 to 44, and each was copied several times. The rare parts are now boxed, and a statement's is made in place.

| `pgbench -M prepared` with 16 clients, µs of CPU for each; two alternating runs on three busy cores | before | now |
| --- | --- | --- |
| a read: PostgreSQL | 352, 327 | **233, 239** |
| a read: the proxy | 298, 269 | **245, 237** |
| an update: PostgreSQL | 335, 337 | 335, 366 |
| an update: the proxy | 313, 300 | 283, 307 |

In an earlier run, 0.4.0 took 230 µs of PostgreSQL for a read, and the code before this change 300.

Then `cargo bench --bench postgres` on 32 cores, in three alternating runs against `40d2d6b2`. That machine was disturbed: plain PostgreSQL made 1,884 to 9,732 updates a second, and fewer in every run of the new code.
So the cells also give the share of what a server that adds nothing carried in the same run.

| a second | before | now |
| --- | --- | --- |
| read: the proxy | 2,301, 1,120, 2,113; 58, 56, 55% | 1,396, 2,258, 2,109; 44, 86, 71% |
| read: the adapter | 3,151, 1,576, 3,102; 80, 78, 81% | 2,962, 2,846, 2,934; 93, 108, 99% |
| update: the proxy | 1,593, 745, 1,630; 67, 58, 65% | 599, 1,184, 1,040; 63, 78, 70% |
| update: the adapter | 1,950, 952, 2,093; 82, 74, 83% | 638, 1,356, 1,302; 68, 89, 88% |

## Python
We had blamed stack walks. The profile showed none on the plain path, and no single cause: an owner made 712 function calls for each transaction where 0.4.0 made 657, and a store 218 in place of 185.

- Deadlines and scopes were generators, and are now classes. A transaction had six asynchronous ones, which 0.4.0 had too.
- A commit set a timer even with no call outstanding.
- Work without helpers ran all the checks for those.

That left 599 and 199 calls. We did not time the three apart, and three smaller shortcuts came after those counts and the table below.

| 64 tasks of one owner add to a Python store; µs of CPU for each, in three alternating runs on three busy cores | 0.4.0 | before | now |
| --- | --- | --- | --- |
| the owner | 154, 146, 147 | 179, 186, 177 | **136, 154, 148** |
| the store | 52, 49, 51 | 66, 66, 65 | **52, 60, 62** |

On the disturbed machine the same figures were 398, 290 and 351 against 291, 274 and 354 for the owner, and 141, 109 and 142 against 110, 106 and 151 for the store, which shows nothing.

## What is left
A store's handler still enters a scope and notes its flow for each operation. No gain is shown for an update through the proxy.

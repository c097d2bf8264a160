# Rows that many want in PostgreSQL can thrash for as long as the load lasts

New. Open.

## How it showed
If transactions contend for a few rows in PostgreSQL without naming them by `txn.lock`, a slow moment can tip them into deadlocks and timeouts that do not end while the load goes on, although no host has failed.
Next to nothing commits, and a few of PostgreSQL's own deadlocks are reported as `conflict`. It was seen in one run of the audit.

That run was `postgres_behind_two_hosts` with seed 4 at 2c7f19c, on a busy machine: 60 transactions a second on 30 rows, with no fault.

| seconds | commits a second | attempts under way | the median commit took |
| --- | --- | --- | --- |
| 0 to 4.5 | 56 | 0 to 6 | 3 to 40 ms |
| 4.5 to 8 | 6 | rising from 32 to 142 | 75 to 371 ms |
| 8 to 83 | 2.8 | rising to the driver's limit of 400 | 43 to 174 ms |

In all, 3,623 attempts ended as `deadlock`, 2,143 as `timeout`, 15 as `overload` and 2 as `conflict`. The audit found no wrong value, late decision, false victim or cycle that stood for 3 s.

## The cause
It is known only in part, from that history, the servers' logs and the code. No experiment was made.

- **It began with a slow moment.** At 4.5 s the driver itself fell some 200 ms behind, and commits, which wait for no row, slowed too. What slowed them was not recorded.
- **The locks were those of rows.** The 105 deadlocks that PostgreSQL reported list 475 waits, each for a tuple or a transaction, and none for a table. So nothing points to the adapter's table locks.
- **Nothing keeps new work out.** [The rules against thrashing](../docs/architecture.md#under-load) turn requests away in the SDK's lock table, which a row passes only if it is [named](../docs/postgres.md#a-row-that-many-want).
  The audit's service names none, and has 150 connections where the default is 16. Admission by design does not hold work back for hot keys.
- **Cycles may have fed on their own cost.** Victims were told about 30 to 80 ms after their last request at first, and a median of 1.1 s after it later. The logs show 6,855 terminated backends, whose connections cannot be used again.
  Whether replacing them kept the machine slow is not known.

The two `conflict`s carry SQLSTATE 40P01. [The adapter's page](../docs/postgres.md) allows that name once a member of the cycle has aborted, and the audit does not. Whether one had was not established.
Nor is it known whether this is a regression: with seed 1 the scenario had 10 deadlocks at 7223469 and 54 at 103503c, but seed 4 was run on neither.

## The fix
None was tried. First provoke it at will, by pausing the servers for half a second under this load, and compare with 7223469, with 16 connections, and with named rows.
Then try to let a statement that finds its row by a key pass the adapter's queue by itself, or to turn new transactions away from a database while its host sees thrashing.

## Tests
`tries_that_can_yield_are_turned_away_from_a_long_queue_for_a_row` is expected to fail. It shows only the known part of the cause, that nothing keeps new work out, and not the collapse.
What showed that is the audit's `postgres_behind_two_hosts`, by `sudo scripts/audit --seed 4 --only postgres_behind_two_hosts`. It was not run again, and since it depends on timing it may well pass.
Only the two `conflict`s failed that run, under `nobody_yields` and `no_false_alarm`. Its 619 commits met the floor of 300, so the audit would not have noticed the collapse alone.

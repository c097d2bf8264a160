---
state: fixed
---
# Transactions that read PostgreSQL by an index and then insert jam each other

Found by an independent check.

**How it showed.** 150 bookings for different customers needed over 1,500 retries, and a median of 9 to 34 s.

**Cause.** Each took `SHARE` on the whole table, and then waited for all the others. So did each retry.

**Fix.** [Such a read locks its values](../postgres-values.md), and a retry takes a writer's lock first.

**Tests.** All of `crates/cli/tests/postgres/sets.rs`.

---
state: open
kind: hang
---
# On PostgreSQL, Java transactions at the default level run one at a time, so a long one holds up the others

The cost of [a fix](java-postgres-snapshot-misses-a-commit.md).

**How it shows.** A transaction waits for one that uses other tables, perhaps until its deadline. The detector sees that wait. No answer is wrong.

**Cause.** PostgreSQL reads from a snapshot, and locks no row that it reads.

**Why the pool cannot let it pass.** R has read table a. W wants to write table b and a store. In one history R then commits, and W need not have waited. In the other, R goes on to read b and the store. If W has passed, R's snapshot lacks half of it, so R must abort. The two are the same when W asks. So either W waits, or any long reader can be aborted again and again, and JTA does not try again. [Five designs were weighed](../java-pool.md#reads-in-postgresql).

A new snapshot for each statement would lift that, if each statement first locked what it reads. That takes an SQL parser and a lock table, which is what the proxy is. It has not been built again in Java.

**Way around.** Use the proxy, or name a weaker level.

**Test,** which is expected to fail: `expectedToFailLongTransactionHoldsUpNoWorkOnOtherTables`.

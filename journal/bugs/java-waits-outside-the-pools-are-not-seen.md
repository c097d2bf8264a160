---
state: open
kind: hang
---
# A Java cycle lasts until a deadline if a connection that the program enlists itself waits for that of another resource, or is not MariaDB's or PostgreSQL's

Known from the manual, and reproduced by its test.

**How it shows.** A member aborts as `timeout`. No answer is wrong. [A pool misses three rarer waits too](java-pool-misses-rare-waits.md).

**Cause.** Only a pool labels its sessions and watches their statements. Of an unknown resource, [nothing can be seen](java-enlisted-resource-is-not-watched.md).

**What was fixed.** A resource that has receipts knows its branches' session numbers, and reports the waits among them: `cycleThroughEnlistedConnectionsIsBroken`. That costs one more connection, a query for each MariaDB branch, and one every 50 ms while two branches are over half a second old. MariaDB's user needs `PROCESS`.

**What was rejected.** Labels that other resources could see. A pool's are locks of the session, which its reset removes. On the program's own connection, one that a failed end leaves behind would name a wrong blocker, and could make a false victim.

**Way around.** Use `dataSource`.

**Test,** which is expected to fail: `expectedToFailCycleThroughConnectionsOfTwoResourcesIsBroken`.

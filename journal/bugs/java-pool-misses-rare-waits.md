---
state: open
kind: hang
---
# A Java cycle lasts until a deadline if it passes a MariaDB pool with another default database, an outside reader, or a PostgreSQL row's second sharer

Known from the manual, and reproduced by its tests.

**How it shows.** A member aborts as `timeout`. No answer is wrong.

| the wait is for | why it is not seen |
| --- | --- |
| a pool with another default database in MariaDB | A session's label is its receipt, which is in that database's `amalgam_branches` |
| a session outside the pools that has locked rows, but written none | InnoDB gives all such transactions the number 0, so its view of waits does not say which it means |
| the second holder of a row's shared lock in PostgreSQL, at a weaker level | PostgreSQL makes a writer wait for one holder at a time, and names only that one |

**What is left to try.** None of these was built. The first could read the receipts of every database that its user may read. The other two could be [reported as guesses](java-waits-that-mariadb-hides.md), which would end them as `conflict`, but would also abort some waits that close no cycle.

**Tests,** which are expected to fail: the three in `UnseenWaitTest`.

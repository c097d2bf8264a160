---
state: fixed
---
# A Java cycle lasts until a deadline if it passes a MariaDB pool with another default database, an outside reader, or a PostgreSQL row's second sharer

Known from the manual, and reproduced by its tests.

**How it showed.** A member aborted as `timeout`. No answer was wrong.

| the wait is for | why it was not seen | fix |
| --- | --- | --- |
| a pool with another default database in MariaDB | A session's label was its receipt, in that database's `amalgam_branches` | A branch also spells its label in user locks, which need no right (`NameTags`). Reading every database's receipts would have failed for a user with rights on only its own |
| a session outside the pools that has locked rows, but written none | InnoDB gives all such transactions the number 0 | A waiter is matched by the lock that it wants, and a holder by having any lock. If one pair of sessions fits, the wait is proved |
| the second holder of a row's shared lock in PostgreSQL, at a weaker level | PostgreSQL names one holder at a time | The pool reads the row's list of holders, and reports those whose modes conflict (`RowSharers`) |

If several sessions fit, or the row is not known, the wait is [a guess](java-waits-that-mariadb-hides.md), and its cycle ends as `conflict`. A guess behind a session outside the pools used to be dropped, and is now reported too.

**Cost.** A branch of MariaDB takes about 30 more user locks, in a statement that it sent before. That was not timed. The new guesses can abort a wait of over 1.5 s that closes no cycle, if the suspect waits for that waiter. A branch of an older jar spells no label.

**Tests.** `UnseenWaitTest`.

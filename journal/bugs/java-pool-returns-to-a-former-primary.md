---
state: fixed
---
# After a promotion, a Java pool goes back to the former primary when that restarts, and confirms a commit there

Found by an independent check.

**How it showed.** The URL named both servers. The pool had made only statements outside transactions at the new one.

**Cause.** The former primary had every receipt, since no branch had committed at its successor.

**Fix.** The log names the server of the last commit: by its timeline in PostgreSQL, and its `server_id` in MariaDB and MySQL. At another server the pool at once commits an empty transaction, and lends no connection for plain statements before that. The former primary then lacks a commit. Comparing timelines alone would not have covered MariaDB.

**Cost.** A query for each new session. A URL that keeps leading to the former primary gets refusals until that is stopped. A pool that has never reached the successor cannot know of it.

**Test.** `formerPrimaryIsRefusedEvenIfTheProgramHasRestarted`.

---
state: fixed
---
# Java transactions that wait for each other in PostgreSQL's prepare hang for ever

Found by an independent check.

**How it showed.** Deferred unique keys in two databases held two commits past their deadlines.

**Cause.** Nothing interrupted an owner that had asked to commit.

**Fix.** Deferred constraints run before the commit is asked for, where their waits are seen. An abort or the deadline ends any step up to the vote.

**Cost.** Nothing more.

**Tests.** `cycleThroughDeferredKeysOfTwoDatabasesIsBroken`, `silentPrepareAborts`.

---
state: fixed
---
# A statement of another thread commits by itself after its Java transaction's rollback

Found by an independent check.

**How it showed.** Of 238 rollbacks beside eight threads, six left a row.

**Cause.** A lease remembered only one running statement.

**Fix.** Calls pass one at a time. A rollback that finds one under way ends the session.

**Cost.** A lock for each call.

**Tests.** `parallelStatementsDoNotOutliveTheRollback`.

---
state: fixed
---
# MariaDB's snapshot conflict comes out of Java's `transact` with no retry

Found by an independent check.

**How it showed.** "Record has changed since last read" ended the first try.

**Cause.** Its SQLSTATE is the general one.

**Fix.** That error is a `conflict`, as is any after which the branch is gone.

**Cost.** Nothing more.

**Tests.** `snapshotConflictOfMariaDbIsConflict`.

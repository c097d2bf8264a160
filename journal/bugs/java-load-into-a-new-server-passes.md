---
state: fixed
---
# A Java pool serves half of a dump in a new MariaDB, whose ids are those of the former one

Found by an independent check.

**How it showed.** A dump was loaded into a new server, but for its last table's rows. Transactions counted no bills, and committed.

**Cause.** The pool knew `amalgam_branches` by its `table_id` and the `server_id`. Both repeat as a rule: the second is 1 by default, and that table is often the first that is made, and the first in a dump.

**Fix.** The table's `create_time` belongs to its identity. That also moves with a `chown` or a rename. Exceptions for those [let other loads pass](java-load-into-another-server-may-pass.md), and are gone.

**Tests.** `MoveTest`, with real servers.

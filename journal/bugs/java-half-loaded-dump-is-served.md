# A Java pool serves a database while its dump is still being loaded, so transactions miss confirmed commits, and commit.

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** No mix is visible, and a read sees every acknowledged commit. The manual says to bring back the right database, and that the pool then goes on.

**Steps:** An order adds a bill and tea. The database is dumped, lost, and loaded by a plain `pg_restore` while the program runs. A table of three million rows comes between `amalgam_branches` and `bills`. During the load, transactions count 0 bills and 1 tea, and commit.

**Repeats:** 3 of 3.

**Control:** If the program reads only after the load, it sees 1 and 1.

**Cause:** `Receipts.check` is content as soon as `amalgam_branches` has its rows, and that table is among the first in a dump. The adapter waits for its table's primary key and for the loader to leave, in `crates/postgres/src/restores.rs`. By reading, a dump of MariaDB has the same order.

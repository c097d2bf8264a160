# After a planned switchover of MariaDB, a Java pool's read goes to the former primary, and misses an acknowledged commit.

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** A read that starts after a commit is acknowledged sees it. The manual promises that for a pool, also outside a transaction, and lets several names share a database.

**Steps:** Two pools reach MariaDB through a TCP balancer. Its replica catches up and is promoted, and gets all new connections. The former primary stays up as a read-only replica that lags by 3 s. One pool commits a bill. The other then counts 0 bills, outside a transaction.

**Repeats:** 3 of 3.

**Control:** If the switchover also ends the former primary's sessions, it counts 1.

**Cause:** `Pool.borrow` lends an idle session if that has the pool's own last commit. It never asks whether the server has become a replica, and a pool that only reads meets no error that would move it. The adapter refuses a standby.

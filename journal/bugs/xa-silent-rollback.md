---
state: fixed
---
# A Java transaction committed although its XA resource had rolled back

Found by an independent check of the Java client.

After a failed statement, PostgreSQL answers a prepare with a rollback and reports success. The client knew that, and looked for the branch in `recover` if it had seen an SQL error.
But it wraps only connections and statements. An error from `ResultSet.next` or from the driver's `COPY` passed it by. If the program caught that error and committed, the stores committed and PostgreSQL did not.

Wrapping result sets too would have left `COPY` and large objects. So the client now always checks, at the cost of one query. MariaDB is exempt unless an error was seen, since it fails `XA END` for a branch that it has rolled back.
`PostgresTest` has both cases, on a real server.

MariaDB before 10.5 and MySQL before 5.7 roll a prepared branch back when its client disconnects, and recovery would take its absence for a finished commit. The pool now refuses them.
We ran no such server: `PoolTest` has a current one announce an old version.

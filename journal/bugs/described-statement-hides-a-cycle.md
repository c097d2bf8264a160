# A Java pool's cycle is not broken if one member waits while PostgreSQL describes its statement, as it does whenever Spring's JdbcTemplate gets a null argument.

Found by an independent check. Open.

**Kind:** hang or crash.

**Promise:** A cycle through a pool for PostgreSQL is broken within 3 s, as `deadlock`. This wait is not among those that the manual excepts.

**Steps:** At READ COMMITTED, one transaction locks a table and then calls a store. Another has that store's key, and runs `jdbc.update("INSERT INTO notes VALUES (?)", null)`. Spring calls `getParameterMetaData` to learn the null's type, and that waits for the table. Both abort as `timeout` after 10 s.

**Repeats:** 3 of 3 runs at e50dfd9a, on PostgreSQL 15. It also shows at f5844a5e.

**Control:** the argument is not null. One aborts as `deadlock` in 0.5 s, and the other commits.

**Cause:** by reading, `Facade.effectOf` does not count `PreparedStatement.getParameterMetaData` or `getMetaData` as a `STATEMENT`, so the lease is not busy and its wait is not looked for.

# A Java transaction at the default level sees half of a commit, and commits, if its PostgreSQL database is also behind the proxy.

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** No mix is ever visible. The manual says that any number of hosts or names may share a pool's database, that a transaction at the default level sees no half of a commit, and that the adapter refuses a second service of its database. It says that sessions outside the pools take no turn, but not that Amalgam's own proxy then breaks that promise.

**Steps:** A Java pool and `amalgam postgres` use one database, and neither is refused. A Java transaction counts 0 bills. Another owner adds a bill through the proxy and tea in a store, and commits. The Java transaction then counts 1 tea, and commits. No fault is needed.

**Repeats:** 3 of 3.

**Control:** If the writer uses the pool, it waits, and the reader sees 0 and 0.

**Cause:** The pool's reads are protected only by the advisory lock of `TurnTaker`, which the adapter's writers do not take. Neither `Setup.accept` nor `crates/postgres/src/rivals.rs` notices the other kind of user.

# A Java pool serves a database whose receipts are whole although another table is not, as after a restore of one table, or while a dump's load into MariaDB stalls or goes row by row

Known from reading the code, and reproduced by its test. Open.

**How it shows.** Transactions miss that table's half of earlier commits.

**Cause.** A pool shares its database with other sessions, and checks only its own table. An operator who replaces a table by an old copy sends the same statements as a migration that rebuilds it, or a job that clears it on purpose. A loader that stalls looks like one that has finished, and one that inserts single rows like any program. The pool must go on after the second of each pair.

**Way around.** Restore whole databases, and stop the program meanwhile.

**Left to try.** Refuse a table that was dropped and made anew, as the adapter does. Migrations would then have to run through the pool. No such fix has been attempted.

**Test,** which is expected to fail: `expectedToFailTableThatHasLostItsCommitIsRefused`.

# A Java pool serves a half-loaded MariaDB dump if that was made with --complete-insert

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** a transaction sees no half of a commit, and a pool refuses a database that lacks a commit or is being loaded from a dump.

**Steps:** commit a bill with a call to a store. Dump the database with `mariadb-dump --complete-insert`, make it anew with its empty schema, and load the dump while the program runs. While a large table between `amalgam_branches` and `bills` loads, a transaction sees the store's half and no bill, and commits.

**Repeated:** 2 of 2 runs. Builds before `Dumps` had no such check at all. **Control:** without that option, the pool waits for the load.

**Cause:** `Dumps.MYSQL_LOADER` wants a backtick just before ` VALUES`. With column names there is a parenthesis. By the code, `--insert-ignore`, `--replace` and `--skip-extended-insert` miss it too.

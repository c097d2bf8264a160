---
state: open
kind: hang
---
# The rows of a prepared branch in MariaDB stay locked while its Java program is down

Known from the manual, and reproduced by its test.

**How it shows.** The transaction is decided, but others time out on its rows until the program runs again. No answer is wrong.

**Cause.** Only a program has a connection to the database, and in MariaDB only the branch's own finishes it.

**What is left to try.** [In PostgreSQL, other pools finish it](java-dead-program-keeps-the-turn.md). That was not built for MariaDB, where a branch [must not be finished while its session closes](java-commit-lost-as-its-session-closes.md). It would not help where no other program runs.

**Way around.** Have the program restarted.

**Test,** which is expected to fail: `expectedToFailRowsOfProgramThatIsDownAreFreed`.

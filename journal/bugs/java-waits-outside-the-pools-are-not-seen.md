# A Java cycle through a connection that the program enlists itself lasts until a deadline

Known from the manual, and reproduced by its test. Open.

**How it shows.** A member aborts as `timeout`. No answer is wrong. [The manual](../../docs/java.md#which-promises-hold) lists two rarer waits that a pool misses too.

**Cause.** Only a pool labels its sessions and watches their statements. Of an unknown resource, [nothing can be seen](java-enlisted-resource-is-not-watched.md).

**Left to try.** With MariaDB's and PostgreSQL's drivers, label an enlisted session as a pool does, and watch it as one that was unwrapped. That has not been attempted.

**Way around.** Use `dataSource`.

**Test,** which is expected to fail: `expectedToFailCycleThroughEnlistedConnectionIsBroken`.

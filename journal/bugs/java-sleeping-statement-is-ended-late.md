---
state: open
kind: delay
---
# After an abort, a Java transaction that is in MariaDB's `SLEEP()` can keep its rows for 2 s

Found by an independent check, in 3 of 170 runs.

**How it shows.** The program gets its error in time, but the rows are freed 2 s later. No answer is wrong.

**Cause.** The pool and the driver's `abort` each send `KILL`. MariaDB 10.11 can stall for 2 s if two of those meet a `SLEEP()`. That shows without Amalgam:

| the statement | `KILL`s at once | runs | over 1 s | longest |
| --- | --- | --- | --- | --- |
| `SLEEP(30)` | 2 | 325 | 7 | 2,019 ms |
| `SLEEP(30)` | 1 | 1,278 | 0 | 25 ms |
| a wait for a row | 2 | 1,460 | 0 | 12 ms |
| a wait for a row | 1 | 1,605 | 0 | 11 ms |

**What is left to try.** To send one after the other, with a short limit for the first, since either may hang on a cut link. It was not built.

**Test.** None is expected to fail: the race is inside MariaDB, and we found no way to force it.

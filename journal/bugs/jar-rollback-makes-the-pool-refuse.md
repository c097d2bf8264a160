---
state: fixed
---
# A Java program that goes back to the earlier jar and is upgraded again is refused its sound database

Found by an independent check.

**Kind** other.

**Promise** An upgrade loses nothing, and any host can go back. The pool refuses a database only after a loss or a restore.

**Steps** A program commits 200 times with the new jar, then 1,200 times with the earlier one, and starts with the new one again. `checkpoint_bytes` is 4096, so that a checkpoint comes sooner. Every transaction then aborts as `failure`: the database "has commits that the cluster lacks". The error's only remedy is to retire the name and delete its data.

**Repeated** 2 of 2 runs. An earlier form, bounded by time instead of commits, failed once, passed once and timed out once.

**Control** With the new jar throughout the last transaction commits.

**Cause** The earlier jar's checkpoint moves the log's tail past the `count` records, which it does not know. The log's counter is then 0, and the database's is not. A mark in the log that only the new jar keeps would tell this from a restore.

**Fix** A log that has no counter takes the database's.

**Cost** A loss while the earlier jar ran goes unnoticed.

**Test** `logWithoutCounterTakesThatOfItsDatabase`.

---
state: fixed
---
# After an upgrade, a Java transaction on PostgreSQL reads past a branch that the earlier jar left prepared, and sees half of a commit

Found by an independent check.

**Kind** wrong answer.

**Promise** At the default level no mix is seen, and a read after an acknowledgement sees it. A prepared branch whose program is down holds up the others.

**Steps** The earlier jar, with a pool at READ COMMITTED, confirms a bill and one tea. Its COMMIT PREPARED is cut off, and it stops. The new jar opens a pool of another name at the default level, 8 s before the first name. Its transaction reads 1 tea and 0 bills, and commits. Recovery then commits the bill.

**Repeated** 3 of 3 runs. With the earlier jar's pool at SERIALIZABLE, PostgreSQL itself failed this reader until recovery, in 3 of 3.

**Control** If the new jar made the branch, at the same level, the reader waits and sees both.

**Cause** A reader relies on the turn's advisory lock alone, and the earlier jar's branches hold none. After taking the turn it could wait for prepared branches whose qualifier has the old form, as a read outside a transaction does.

**Fix** After taking the turn, a branch waits for those of Amalgam's that were prepared without one. A program that still runs the earlier jar takes no turn, so reads are safe only once all of a database's programs are upgraded.

**Cost** One query for each branch.

**Test** `readerWaitsForBranchThatWasPreparedWithoutTurn`.

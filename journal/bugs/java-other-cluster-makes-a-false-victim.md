---
state: fixed
---
# A Java transaction is a deadlock's victim because another cluster uses the same id

Found by an independent check.

**How it showed.** Two clusters shared a database, and a plain queue lost a member.

**Cause.** A session was labelled with the bare id.

**Fix.** The daemon tells its cluster's name, and the label has it.

**Cost.** An optional field in `Welcome`.

**Tests.** `transactionOfAnotherClusterIsNotTakenForOurs`.

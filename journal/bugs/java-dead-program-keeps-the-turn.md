---
state: fixed
---
# A Java program that dies or stands still keeps its PostgreSQL database from all other programs

Known from reading the code, and reproduced by its test.

**How it showed.** One program left a prepared branch, or a session whose link was cut. Every transaction of the others then timed out.

**Cause.** That branch had the turn, and only its own program would finish it.

**Fix.** Any pool of the cluster asks for the outcome of a branch that it has seen for over a second. It then ends that session, and commits or rolls back what is prepared. That takes the same database user or a superuser, so a branch's session also times out by itself, once it has been idle for 5 s longer than its transaction had left.

**Cost.** A query a second for each pool.

**Tests.** `preparedBranchOfProgramThatIsDownIsFinishedByAnother`, `branchOfProgramThatIsCutOffLosesItsTurnOnceItHasAborted`, `branchThatNoOtherPoolCanEndLosesItsTurnAfterItsTime`.

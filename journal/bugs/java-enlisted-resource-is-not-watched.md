---
state: bound
---
# A resource that a Java program registers unchecked can lose a commit without being refused

Known from reading the code, and reproduced by its test.

**How it shows.** The resource breaks XA's rule that it keeps what it has prepared or committed: an operator rolls a branch back, or restores it. The owner is told "committed", and the resource is used on. Nor are its waits seen, and a transaction that aborts may be shown a mix on its connection.

**Why no fix exists.** [Databases take part only through a pool](../java-databases.md). Of any other resource, all that Amalgam has is an `XAResource`. It can start, end, prepare and finish branches, and list the prepared ones. It carries no data and no statement. In each pair of histories, every one of those calls gets the same answer:

| all is well | it is not |
| --- | --- |
| `commit` works, and its answer is lost: `XAER_RMFAIL`, then an empty list | The link breaks first, and an operator rolls the branch back: `XAER_RMFAIL`, then an empty list |
| Ten commits, then nothing | Ten commits, then a restore to before them |
| The owner computes for ten seconds | It waits that long for a row |

To refuse the first column too would refuse every resource after any lost answer, or always. The program's statements do not pass through Amalgam at all, so it cannot hold back their results.

**What was done.**
- [Every pool now has receipts](java-other-database-loses-a-commit-unnoticed.md), so any database can be protected by using `dataSource`.
- The first pair now logs a warning that names the transaction: `branchThatIsGoneWithoutConfirmingItsCommitIsLogged`.
- If the resource admits the rollback, `commit` throws `HeuristicMixedException`.

**What was rejected.** A branch that stays prepared, with a counter in its Xid, would show a restore. But a resource need not keep an empty branch, and in PostgreSQL it would stop vacuum.

**The bound.** A resource given to `registerUnchecked` must itself keep what it has prepared or committed, and lock what it reads. The method's name says that nothing checks this.
Narayana also takes a branch that has vanished by the time of recovery for committed.

**Test** of the bound: `branchThatVanishesBehindBrokenLinkCountsAsCommitted`.

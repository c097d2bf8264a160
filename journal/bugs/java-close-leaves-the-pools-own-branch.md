---
state: fixed
---
# Closing a Java program just after a switchover can leave a branch of the pool's own prepared

Found by `poolWatchesTheNewPrimary`, which failed once beside a load.

**How it showed.** All of the program's transactions had ended, yet `XA RECOVER` listed a branch until its next start. Other pools' reads outside transactions wait for such a branch.

**Cause.** The pool [makes an empty commit on a new primary](java-pool-returns-to-a-former-primary.md) in the background, and `close` cut that short.

**Fix.** `close` waits for it, for up to 5 s, and lets no other begin.

**A second way.** The first test failed once at a load average of about 100, and its log was not kept. 79 rounds, most beside 60 busy loops on three cores, did not repeat that. But a vote that is delayed past its 3 s gives the same failure every time: the commit aborts, its session is ended, and `close` returned at 3.1 s, before recovery had rolled the branch back. `close` now waits for that too, within the same 5 s.

**Cost.** Only if that commit is under way or has failed, `close` takes up to 5 s longer. A database that is silent for longer keeps the branch until the next start.

**Tests.** `closeWaitsForThePoolsOwnCommit` and `closeWaitsForTheRecoveryOfThePoolsOwnLateVote`. Each demands that nothing is prepared, unless `close` has used its 5 s.

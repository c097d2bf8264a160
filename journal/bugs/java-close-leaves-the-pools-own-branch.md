# Closing a Java program just after a switchover can leave a branch of the pool's own prepared

Found by `poolWatchesTheNewPrimary`, which failed once beside a load. Fixed.

**How it showed.** All of the program's transactions had ended, yet `XA RECOVER` listed a branch until its next start. Other pools' reads outside transactions wait for such a branch.

**Cause.** The pool [makes an empty commit on a new primary](java-pool-returns-to-a-former-primary.md) in the background, and `close` cut that short.

**Fix.** `close` waits for it, for up to 5 s, and lets no other begin.

**Test.** `closeWaitsForThePoolsOwnCommit`. Its first form demanded that nothing was prepared after `close`, and failed once at a load average of about 100. That did not recur in 16 runs. By the code, a vote that takes over 3 s or a commit of over 5 s leaves the branch to the next start, like any other. So it now demands that only if all took under 3 s.

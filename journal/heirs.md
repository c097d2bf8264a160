# A checkpoint that keeps its locks

A transaction's checkpoint must make the work so far permanent, and let nobody in between. All options were reasoned, and one was built.

| option | |
| --- | --- |
| commit, begin again, and take the locks again | the first waiter gets in |
| one id, with a number for each stretch | every record, vote, verdict and `outcome` needs the number, on the usual path too |
| a new id that the `Commit` message brings | a host that learns the outcome by asking never hears of it, and readers have let go by then |
| **a new id that the question for the votes brings** | commit, the ledger and recovery do not change at all |

As it is asked to vote, each host copies its branch for the *heir*, with the same stamp. The heir is then an ordinary transaction that has
been everywhere, and the rules that catch a lost branch or server catch a lost lock. Nothing of it is logged, so a crash may abort it. To
keep read locks through a crash we would have to log them.

The hard case was a host that has missed the commit and is called by the heir, which would queue behind its own forebear. We first meant the
lock table to merge the two. But the heir has no owner until its forebear has committed, so its call *is* the news of the commit. The host
acts on that first, and a server only ever renames a holder. Of 20,000 seeds, 704 took that path.

A two-phase server must say that it can pass its locks on, or the checkpoint aborts. PostgreSQL cannot, and going on without its locks would
break the one promise that a checkpoint adds.

**The judge.** If locks are really kept, a line of heirs that commit is as isolated as one transaction, so the judge of serializability makes
it one vertex. It passed 20,000 seeds, and then failed 6 of the next 40,000 or so (105413 and 136299 at `aa1027c`). The fault was in the simulator's
own server: a reader that was asked to vote a second time dropped `keep_locks` on the way to its store. The daemon had sent it, and the SDK
passes it on. With that line mended the same six seeds pass, and the judge is unchanged.

| planted bug | caught by |
| --- | --- |
| A checkpoint lets go of its locks | Serializability, seed 8 |
| A reader that is asked to vote lets go | Serializability, seed 14 |
| A host that missed the commit serves the heir | DecidedInTime, seed 11 |

## Handing over
The owner could stay the owner until its successor takes over, so that its death aborts as ever. But the usual reason to hand over is to
exit. So the transaction has no owner in between, and its deadline bounds how long the locks can be left.

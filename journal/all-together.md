# The simulator on all features together

Tokens, checkpoints, changes of members and the guard were built side by side. That left two seeds that nobody had explained,
and a fresh campaign found a third. No judge was changed for any of them.

## Seed 222830: no order fits two checkpoints
This one could have been a wrong answer. In the trace a store is asked twice to vote and keep its locks, and at the second ballot
lets another transaction write. That looks like [the simulated server's fault](heirs.md), but a likeness is no proof. So we rebuilt
the code that had failed, with an operator in every seed as it had then. It failed on the same two transactions, and with `edc9605`
as the only change it passed. That commit touches only the simulator. The SDK reads `keep_locks` from each `Prepare`, and keeps no copy.

## Seed 105256: 45,056 bytes at rest, where 42,548 are allowed
We suspected the cleaner, as [last time](second-attack.md). It had counted right: the host's own ledger took 10,581 bytes, beside 3,128
of records. The host had been through 436 terms, and each term with a commit had a bitmap, which takes 28 bytes before its first member.

| option | |
| --- | --- |
| count the ledger's size in the judge's bound (reasoned) | the waste stays, and no ledger could ever be too large |
| one bitmap for all terms (reasoned) | a key of 128 bits, and still a header for each term |
| **list the commits of a term that has at most 16** | under 12 bytes for a term with three. The same seed ends with a ledger of 1,768 bytes, though by another course |

Saved ledgers of the old kind are still read. An older build cannot read the new ones. A host with thousands of terms would still
exceed the bound; real segments are large enough that it would not matter.

## Seed 3011380: an heir aborted in a healthy cluster
A transaction that changes nothing writes no decision, so once it is over its outcome reads "aborted". That harms nobody, unless
it is a checkpoint. Here a stranger asked for the outcome, the answer overtook the commit on its way down the tree, and the host that
heard it aborted the heir. A lost `Commit` did the same. No answer was wrong, but locks were lost without cause.

| option (reasoned) | |
| --- | --- |
| a reader with an heir ignores "aborted" | then nothing tells it of a real abort |
| the root answers from the heir that it still has | not once the heir is over, and guardians cannot |
| **every checkpoint writes its decision** | one force more for a checkpoint that only read, and `outcome` tells how far the work got, as the guide says |

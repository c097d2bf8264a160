# Proving that a voter is not an old copy

## The problem
A machine is cut off or frozen, is replaced, and wakes up. Its read locks and volatile state mean nothing any more, yet a
read-only or volatile vote forces nothing and so would not notice. The proof must come *after* the transaction's last lock:
one from earlier leaves time for a successor to let a writer in, whose other writes the transaction then reads.

In the standard mix about two thirds of the subordinates hold such a lock, so this is on the path of nearly every commit.

## Options
Packets are counted on paper for the standard mix with early forces; the one that we built measured 29.

| | round trips in a commit | packets | what it rests on |
| --- | --- | --- | --- |
| the host polls its own guardians when it is asked to vote (the baseline) | 3 | 31 | nothing |
| a lease that a successor waits out | 2 | 25 | the old copy's clock runs while it is paused |
| every branch forces a record of its locks | 2 | 31 | nothing, but a read-only transaction would write |
| a record names the servers with such locks, and a successor keeps them closed | 2 | 28 | nothing, but one lost group closes whole servers |
| **its superior asks its guardians, while asking for the vote** | 2 | 31 | nothing |

## The choice
The lease is the cheapest and the usual answer, and we went back to it three times. But the likeliest way for an old copy
to wake up is a virtual machine that was suspended, and a suspended guest's monotonic clock commonly stands still. The lease
would fail in just the case that it is for. A pause may cost time but never a right answer, so we pay about six packets a
transaction (measured: 6.4 witness messages) to depend on no clock.

A branch whose locks are all for keys in its redo needs no proof, since a successor finds the early force and takes those
locks again. That is about a third of them.

## A wrong guess
We first took the early force itself as proof, as the force at the vote had been. It is not: it comes before the
transaction's later locks. `crates/models` now has that counter-example.

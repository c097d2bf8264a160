# A machine that is set back with its memory forgets what it had promised without logging it

G3. Open.

## How it showed
After a running machine is reverted to a snapshot with its memory, and until it hears from its guardians, a transaction that begins there can get the id of one that
committed, and other hosts then commit its half-done work. A vote that the machine gave in the last 750 ms before the revert is lost too, if it had logged nothing since the snapshot.

The first has a story. The simulator found the second: the birth host had committed, and the reverted voter aborted its part. By the code, a reverted birth host can
also send an abort for a transaction that it has committed, or answer a fence without the redo that it has forgotten.

## The cause
[The checksums](bug-set-back-machine-overwrites-commits.md) guard the log. But ids, calls, aborts and implicit votes leave a host without asking its group, which is what makes a commit
take one force.

## The fix
Only reasoned. A revert does not break an idle link, and may set the clock back too, so neither can serve as a warning. Counting each link's messages fails when the peer has
restarted, or was never called. What is left:
- A root holds each call, abort and answer to a fence until a poll of its guardians has been answered, as a callee does. That costs a round trip for each call, and a host without a
  majority could no longer abort.
  It is not enough by itself, since the snapshot may fall between the answer and the sending. The poll must follow something that is new since the revert, such as the callee's return.
- So a root polls after the last return and only then asks for votes, and a voter forces before it votes. That is `coordinator_log = false`, with one more round trip.

Until then, start a machine from a snapshot's disk, and never resume its memory.

## Tests
`a_transaction_that_begins_after_a_set_back_is_not_taken_for_a_forgotten_one` is expected to fail. The simulator's fault keeps clear of both cases, and says so.

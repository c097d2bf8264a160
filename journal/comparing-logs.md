# Noticing a restore from copies of different times

## The problem
A backup copied hosts 0 to 3, then 100 transfers committed between hosts 1 and 6, and then it copied hosts 4 to 7. Restored, 1,000 crates were 1,100, and
`status` called every group sound. It was right: each group held a true prefix of its own log. The gate compares replicas of one log, and nothing compared two logs.

## What names a place in a log
| option | verdict |
| --- | --- |
| term and index | A restored group uses both again, and soon passes the lost place |
| the last transaction that a participant saw commit | Ids are reused too. It also covers only decisions, not votes |
| a batch's existing id, with the last of each past run in the ledger | Replicas have snapshots from different times, so after an upgrade their ledgers would list different runs |
| **a `Run` record with a random id, and a count of batches since** | Chosen. Ledgers agree, since old logs have no such record. A serial number orders the runs, so that all but 16 can be forgotten |

A watermark is always the end of a *ledger*. So it names only what is committed, whatever a commit protocol keeps in memory, and no crash can take it back.

## How it travels
A field on every frame would have had each driver stamp the frames: the daemon, the simulator, the stories and the fuzzer. Instead the core puts a message of its own ahead of the next
message to that peer, if the watermark has moved. It leaves in the same turn, and so in the same packet. The receiver's record waits for another record to take it along.

`amalgam sim --cost` prints the same round trips, forces, packets and fsyncs as before, in every case. The price is about 25 bytes and one more message to decode, for each peer and batch.
Its processor time was not measured.

The sender's own watermark is not enough. In a chain 0 → 8 → 4 whose middle host writes nothing, hosts 0 and 4 never talk. A whole vector clock would be 400 entries
on each message. So a message carries just the watermarks of the hosts whose votes or outcomes it passes on.

A guardian's `Stored` carries none, since the guardian does not know that the batch is committed. The birth host's `Commit` follows a moment later. A copy from within that moment misses one commit.

## Who refuses
The first design closed only the host that lacks something. That leaves a mix: birth host C has lost a decision, participant B is in doubt, and participant A has committed.
C's guardians tell B "aborted" before anybody has compared anything, and B lacks nothing that anybody saw. Only A holds data that rests on the lost batch. So the witness refuses too.
Closing the whole fleet would also do, but one group's loss would then stop 400 hosts.

## Never wrongly
- An old copy of a host, or a leader that has been deposed without knowing it, lacks committed batches too. So a host first only stops serving, and calls it a loss once a majority has confirmed it.
- The last resort loses batches with the operator's consent. Its epoch becomes the log's *generation*, and watermarks of earlier generations are not checked. Accepting a loss does the same, so a witness that returns later changes nothing.
- Accepting also skips 1,000 terms, since other hosts remember transactions of the lost ones.
- A witness keeps a host's last two runs. With one, the restored host's first watermark would replace the evidence.

The simulator now fails any seed in which a host refuses. None did, in its standing tests of over 6,000 seeds.

## The wait at a start
A host most of whose replicas have started without proof asks every host, and waits up to 2 s. Our first version always waited, and broke three stories that expect a host to open within a second or two:
after the operator's word that no disk was restored, after the last resort, and when the replicas without proof were no longer members. None of those needs the wait. With the operator's word it still asks.

## A wrong guess
We expected a few dozen more bytes in each ledger to matter nowhere. They took an idle log over its bound, through [a known gap in the cleaner](bugs/trim-was-skipped-or-too-short.md).

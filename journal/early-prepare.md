# Early prepare, and what else left the commit's path

> **Mostly superseded** by [the coordinator log](coordinator-log.md). Offers and resting guardians stand, and only large redo is still forced early.

## The problem
The baseline's commit is three round trips in a row: ask for votes, the subordinates' forces, the decision's force. On
virtual machines a round trip takes 1 to 2 ms and a packet about 100 µs of CPU, and on one machine three quarters of a
daemon's time is the kernel waking somebody. So we counted round trips, packets and wake-ups, and took them out in steps.

| step | commit | what it removes | what it costs |
| --- | --- | --- | --- |
| a server *offers* its vote with its reply | `d510736` | a question and an answer for each server | readers need an `End`; aborted work writes redo |
| an `End` waits for the server's next call | `c5a079b` | a wake-up for each server that nobody waits on | a queue, and a timer |
| one guardian rests | `5071bb2` | a third of a force's packets and a quarter of its fsyncs | a late answer costs a hedge's delay |
| force early, and ask witnesses | `15e8e09` | one round trip | a force for each visit to a host (at most three); [witnesses](old-copies.md) |

## Measured
We measured the four together, not one by one. [The benchmarks](../docs/benchmarks.md) have the alternating runs on one
machine. On 8 VMs of 8 cores, 32 hosts at 4,800 a second, single runs:

| | p50, ms | packets a transaction | fsyncs a transaction | daemons' CPU a transaction |
| --- | --- | --- | --- | --- |
| before (p50 until its first stall; the rest at half the rate) | 8.2 | 33.4 | 8.6 | 2.3 ms |
| after | 6.5 | 28.9 | 6.4 | 1.6 ms |

The simulator counts two round trips and two forces for the commit call, where it counted three and two.

## Force early, promise late
The design that we started from had a subordinate *vote* with its reply. Then its read locks must outlive a crash, since
the transaction goes on to take others, and it is in doubt for all that time.

Drawing both on a time line showed that the promise buys nothing. The last stage's force starts half a round trip before
the root has the reply, and ends just as the root's question arrives. An unasked vote would leave at the same moment. So we
only force early. The branch may still abort alone, locks follow the same rules as before, and the price is one `Prepare`.

## What we guessed wrong
- **That it would help on slow disks.** With fsyncs of 5 ms the commit call takes 20 ms before and after. A force waits
  for the fsync in progress and then for its own, on the slowest of three disks, and starting a round trip sooner is
  nothing beside that.
- **That a guardian could rest from the first force.** A test that makes one disk slow failed, because the ward had no
  idea yet of what "late" meant. Nobody rests now until sixteen answers have shown it.
- **That redo could be written with every reply.** A 100 MB upload then never filled a batch, and lost its pace.
- Eight servers on one host share one force only if they are called at once. Called in turn, they cost four.

## Not tried
Flattening the tree at commit would save a nested transaction a round trip, but the root would know every host. A host
that only wrote could vote unasked, which saves about one packet in thirty.

[Redo that rides the vote](redo-rides-the-vote.md) is twice as fast again, and lost for another reason.

# Proving that a voter is not an old copy

> **Replaced** by [the commit with one force](one-force.md). An old copy now gets no return proved, so polls before calls and leases are gone.

> Two questions, with two answers. A *vote* was proved by witnesses, and is now covered by [the fence](coordinator-log.md); neither depends on a clock. A *call* is served under a lease, which was
> added later and is in [the second half](#its-answers-before-any-vote). Since then [the lease has become a setting that is off](bugs/frozen-clock.md).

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
transaction (measured: 6.4 witness messages) to depend on no clock. Later we [built the leased vote and measured it](leased-votes.md).

A branch whose locks are all for keys in its redo needs no proof, since a successor finds the early force and takes those
locks again. That is about a third of them.

## A wrong guess
We first took the early force itself as proof, as the force at the vote had been. It is not: it comes before the
transaction's later locks. `dev/models` now has that counter-example.

## Its answers, before any vote
Witnesses keep an old copy from committing, but it went on *answering* from its old state, and an owner may act on that. An independent
check showed it with real processes. Our simulator had an excuse for such reads. Without it, 32 of 2,000 seeds failed.

| | packets more | time | what it rests on |
| --- | --- | --- | --- |
| the host polls its group for every call | 13 to 22, on paper: 4 for each of 3.3 hosts, or of 5.5 calls | a round trip for every stage | nothing |
| the caller asks the callee's guardians with each call | 9 to 15, on paper: 4 for each of 2.3 subordinates, or of 3.7 calls to them | none, but a round trip for calls on the birth host | nothing |
| **a lease** | none on a host that forces; 4 after a silence | a round trip after such a silence | clocks keep their pace |

Either of the first two adds a third or more to a transaction's 28 packets, for a rare fault. With the lease, what remains is a machine whose
clock stood still, for one lease after it wakes, and only for transactions that abort.

**The call is held, not the reply.** Holding the reply would overlap the poll with the server's work. But the server would have its locks
meanwhile, and could pass stale values on in a call of its own, or in an HTTP response that the daemon never sees.

**The successor seldom waits.** Each guardian tells it how long ago it last followed the ward, so the time for which the host was down counts.
We first made it wait *at the gate*, which is the simplest to argue. That kept its whole group shut after a power loss, and seven tests said so.
Now it opens, its servers recover, and only calls wait.

**Two lengths.** Calls wait for a host that comes straight back, while they hold locks elsewhere, so we began with 80 ms for everybody. A quiet
fleet paid for that. So a host with fewer than 40 calls a second takes 600 ms. `amalgam sim-load --hosts 100 --rate R --counters`, one seed:

| born on each host, a second | calls held, for each transaction | packets | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 3.04 → 0.60 | 46.7 → 37.1 | 9.8 → 8.3 | 17.5 → 14.5 |
| 10 | 0.39 → 0.18 | 34.4 → 32.8 | 8.2 → 8.1 | 17.2 → 17.0 |
| 40 | 0.01 | 30.9 | 8.2 | 17.5 |

The price is that a quiet host's quick restart keeps calls waiting for up to 750 ms, and that a frozen one is wrong for longer.

The length is a bit in each batch of the log, and not a field of the poll. A guardian that restarts, or is put back on an old disk, forgets what
it granted and would have to assume the longest, so every power loss would cost 750 ms. The log already survives all that. But a host that
never writes keeps the short lease.

There is no exhaustive model of the lease. The simulator and `core/tests/stories/leases.rs` check it, and the simulator catches three planted
bugs: no lease (seed 118), a successor that does not wait, and one that waits out only a short lease (both seed 547).

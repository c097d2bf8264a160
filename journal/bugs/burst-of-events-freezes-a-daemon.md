---
state: fixed
---
# A burst of deaths or of closed connections froze a daemon for up to 40 s

Found by an independent check.

## How it showed
- One store was killed under 16,000 waiters. Another host's daemon was silent for 25 s, and every birth host for 10 s.
- 20,000 transactions read one key and then wrote it. Nine in ten ended as `failure` and not as `deadlock`, because the store's daemon was silent for up to 14 s.
- Processes with 8,000 connections ended, and their daemon was silent for 3 s. Other hosts took it for down.

## The cause
Each of these costs grew with all that was open, so a burst was quadratic:

- Every piece of news, closed connection, lost server, lost link and check of a peer looked at every branch.
- Every death hashed its host's whole row of the news, in the daemon and in each replica's ledger. Every 33rd sent the whole row to every peer, and each tried to compact it.
- Every ballot listed all the open votes of its birth host, only to drop the list if it was long.
- A closed connection also looked at every unheard abort, every request to begin and every forwarded transaction.

A daemon writes only at the end of a turn, and one turn did all of it.

## The fix
Each of those looks only at what it concerns, and a turn does a bounded share of the rest. [The design](../no-scans.md) has the details.

| with the same triggers | longest silence before | now |
| --- | --- | --- |
| the killed store | 25 s | 0.1 to 0.2 s |
| the tangle | 14 s | 0.1 to 0.2 s, and all but one member end as `deadlock` |
| the closed connections | 3.4 s | 0.1 s |

Six daemons and their clients shared four cores of a busy machine.

## What it costs
A branch has about four entries in an ordered index, which was not timed. With more than 4,096 branches on a host, deadlines and silent peers are noticed later: by 50 ms for each 4,096.
While a wide fleet has hosts of 0.4.0, the first message on a link between an old host and a new one may wait for one more round trip.

## Tests
`crates/core/tests/stories/bursts.rs` counts steps and bytes beside 1,000, 10,000 and 50,000 transactions. `each_death_is_noted_once_and_the_digest_depends_only_on_the_table` is for the digest.

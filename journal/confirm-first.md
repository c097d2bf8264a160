# Confirming a knot first, and choosing its victims afterwards

Figures are from the simulators, seed 1 unless it says otherwise. Simulated time counts the network and not the CPU. "Before" is 0.3.0's detector in the same harness.

## The problem
The detector chose a victim and one of its cycles, and then had the victim's root confirm that cycle. Three faults came from that order.
- **Any server of the chosen cycle could let it down,** and the victim's other cycles then stood. Five looks, doubts of servers and of users, empty checks, a search for lasting cycles and a poll had grown around that.
  [Liars of many users](bugs/liars-of-many-users-can-shield-a-cycle.md) still got past all of them.
- **Each victim cost two dozen questions** in a large knot, so [starved hosts](bugs/knots-on-starved-hosts.md) ran out of time.
- **A cycle waited for a [slow host](bugs/slow-hosts-delay-their-cycles.md) up to five times.**

## The choice
The host that has found a knot asks once about all of it, and chooses victims from what is vouched for. Quick searches and sweeps share that code.

| | before | now |
| --- | --- | --- |
| a sweep's round trips, with hosts up to d calls away | d + 2.5, and 1 or 2 more after a straggler | d + 1.5 |
| a quick search's round trips after it has found the cycle | 1.5 | 1.5 |
| lines of the crate, without its tests | 4,573 | 4,273 |

Four things make one question enough.
- **It asks about claims, and not about edges.** A queue has edges in the square of its length. But claims keep their modes and their order, so two that are both still there are still an edge. The questions pair each claim with just one other (`spanning_edges`).
  No server is asked about the very pair that an accusation names. So that pair is tested against the claims once more, and a transaction's second wait in one queue gets no edge.
- **The server's host mends the question.** Where its copy shows that one claim of a pair has ended, it pairs the other anew.
- **A server may name the edges that have fallen.** One that only says no voids the 64 waits of that check.
- **A host with few waits sends them with its neighbours,** which saves a sweep one round trip.

Roots that answered promptly are asked again if another answer takes over 500 ms. A root refuses an accusation that comes 2 s after its own word, and confirms it itself. Neither is needed for promise 4. They spare the rest of a cycle that has been broken meanwhile.

## Options that lost
| option | why not |
| --- | --- |
| new messages with bitmaps, behind the fleet's protocol version | Until the upgrade is finalized it needs the old detector too |
| an empty check as a barrier, and then the host's copy | Our SDK reports before it answers, but the documented protocol does not demand that. A store also brings the waits of its scans up to date only for the edges that it is asked about |
| keep the root's confirmation for quick searches | No slower or faster, and 300 lines more. It has precedence among accusations, which we expected to save victims. It does not: see the jams below |
| one letter for each member | Built first. A gridlock of 27,000 waits took 1.0 to 1.7 million letters in 14 s, against 0.2 to 0.4 million with 256 members in a letter |
| one check of 8 edges in place of `fallen` | Beside a starved host cycles stood for 2.1 to 2.5 s, as with 64. With `fallen` it is 1.5 to 1.8 s |

## A fleet that is being upgraded
There is no new message, only optional fields, and each letter is safe without them. So they are sent whatever the fleet's protocol is.
A root of 0.3.0 answers for the first member of a question, and is then asked about the others one by one. It takes the new accusations for those of its own poll. A new root turns an old accusation into a small knot, and confirms that.

**The first version could have made a false victim.** It said "yes, but for these claims". A relay of 0.3.0 decodes and encodes a letter, and would have left a plain yes. A partial answer is now a no with a list.

With the real detector of 0.3.0 on half of the hosts, 100,633 victims of `sim-deadlock races` had no false one, and no deadlock lasted over 1.55 s. That harness was a throwaway. The test that stays drops the new fields on the way.

## What it gains
| case | before | now |
| --- | --- | --- |
| two hosts 400 ms slower: the worst of 560 cycles | 2.3 s | 1.7 s |
| 800 ms | 6.2 s | 2.3 s |
| 1 s | 7.4 s | 2.7 s |
| a dozen liars of as many users, and a ring of 300 waits | over 3 s | in time |
| 1,000 cycles amid 20,000 waits: p50, p99 | 7.4, 11.9 ms | 7.4, 11.7 ms |
| 300 cycles amid those, with messages of up to 50 ms | 447, 669 ms | 395, 621 ms |
| 2,000 cycles while 3,000 waits form on 8 hosts | 8.4, 296 ms | 8.3, 262 ms |
| 1,000 groups of overlapping cycles: victims, p99 | 1,000, 11.6 ms | 1,000, 11.5 ms |
| jams of 1,000 in eight seeds: victims, and the time to clear, on average | 614, 4.5 s | 558, 4.0 s |
| races: victims, and false ones | | 100,613 and 0 |

A knot of 64,000 waits, in turns of about 3 ms:

| | turns |
| --- | --- |
| before | 434 |
| confirmed first, so that accusations are cheap and need no lasting cycle | 318 |
| each search for a cycle goes on at the end that has less ahead of it | 252 |
| and leaves out what is on the wrong level (`cycles.rs`) | **135** |

Half of the 252 went to the quarter of the suspects that close no cycle. The levels come free with the sieve's walk. Keeping them strictly ordered would need renumbering, so ties are allowed, and a search that fails gives all that it has reached one level.

Letters a second for each host, where some wait is always old (`sim-deadlock lingering`, one transaction in 100):

| hosts | before | now |
| --- | --- | --- |
| 400 | 42 | 38 |
| 1,000 | 42 | 38 |

The host that sweeps still sends one letter to each host that it reaches. That work moves from host to host.

On real processes there is one run so far, of a test build on four cores of a crowded machine: 8 hosts, 20,000 waits and 50 cycles a second. All 229 cycles that closed got one victim, the last after 693 ms, and the checker passed. That says nothing of the goal of 100 ms.

## What it costs
- **Every search that finds a knot confirms it,** where the root used to drop duplicates. Overlapping cycles take 23 to 46% more messages. Hot keys in a steady flow take the same: 0.11 a transaction, against 0.12.
- **A gridlock sends half as many bytes more,** since each sweep asks about the whole knot: 93 MB against 61 in 14 s. Its longest cycle is 0.8 to 0.9 s against 0.7, and beside a starved host 1.5 to 1.8 s against 1.1 to 1.2.

## Wrong guesses
- *That a sweep may keep others off whenever it is busy.* It was busy each time that late answers came, so sweeps came half as often, and gridlocks had cycles of 3.4 to 4.2 s. Only the time that it spends without a break counts now.
- *That either end of a search can finish it alone.* No edge leads to a suspect that is taken out, so each end must make one step first. The races found it at once: 900 transactions never ended.
- *That the cycles of a rush had never closed.* See below.

## The rush and the herd
`sim-load` and its tests now time a ring from when its last member waits. Nearly all rings of the [rush](bugs/cycles-in-a-rush.md) and the [herd](bugs/herd-jams-a-narrow-network.md) do close, and are late.
In the rush one turn of a daemon takes 0.8 to 2 s. In the herd one message takes 2 s when the rings close, and 8 s ten seconds later, mostly behind inquiries, pings and watermarks. No detector can gather and confirm in 3 s there.
On processors three times as fast, 62 of 80 rings are now in time, where 36 were.
Its own part was a quarter of the messages for a second, as sweeps repeated their questions every 50 ms. They now back off after five tries.

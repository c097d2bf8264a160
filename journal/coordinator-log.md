# The coordinator log

> **Replaced** by [the commit with one force](one-force.md), since this design [did not survive a rollback](bugs/set-back-forgets-what-was-not-logged.md). Votes and redo still ride on the returns, and a host still fences. Trust records and votes that nobody has logged are gone.

This is how a transaction commits with that setting: in one round trip and one force, both within the birth host's own group. It brings back
[redo that rides the vote](redo-rides-the-vote.md), and replaces [witnesses](old-copies.md) and most [early forces](early-prepare.md).

## The problem
On 100 VMs the old commit jammed at the target, while the bare packets and forces of the same transactions had a p99 of 15 to 30 ms there.
It cost 28 socket writes, and held each lock for two round trips and two forces after the last reply. A key that is wanted every 20 ms was then at
its limit, and no rule of admission cures that.

## Options
| | round trips, forces | socket writes | the price |
| --- | --- | --- | --- |
| plain two-phase commit | 3, 2 | | none. It stays for PostgreSQL, for a server that asks for it, and as a setting |
| offers, early forces and witnesses (`ad7c76d`) | 2, 2 | 28 to 31 | the jam |
| the root announces each call to a guardian of the callee, as in CURP (reasoned) | 1, 1 | about 18 | a packet for each call; restarts stay local |
| **the coordinator log, with implicit yes-votes** (Stamos and Cristian) | 1, 1 | 12.5 to 13.5 | a host that crashed waits for the groups that it trusted |

We once turned the last down for that price. But a fault may cost time, and this never costs an answer. Three things keep it small: a host withdraws its
trust when it stops in good order or its birth host falls silent, one replica of a group can often answer for it, and guardians are placed in [copysets](copysets.md).
[The tour](../docs/architecture.md) describes the protocol, and [the fault model](../docs/guarantees.md) says when a restart waits.

## Where we left the first description
Each of these removed a mechanism.

| the description | what we built | why |
| --- | --- | --- |
| Votes ride on returns, and plain votes on `Voted`, each with rules of its own | Every return and every `Voted` carries a *ballot* for its host, and those that it has received. The root keeps the latest of each host | Deep trees, late calls and mixed styles become one case. A plain commit is the one in which some ballot has no vote yet |
| After its first vote a branch never ends alone | A new call takes it back to *active*, where it may | The root cannot commit without that call's answer. Only one state is left in which a branch must ask |
| The birth host keeps redo until the participant has forced the *outcome* | Until the participant's *records* are in its ledger. One number says so, to all birth hosts, on every ballot | No message for each transaction, and no force for an outcome |
| Servers recover in the order of their records, not of outcomes | The daemon keeps a server closed while a transaction in doubt lies below restored records | No SDK had to change, and nobody's own server can get it wrong |
| A group is not dissolved while it holds redo | A host agrees to forget outcomes only after its fence | An executor writes no records, so the first would have waited for ever |

## Measured
16 VMs of 8 cores, 64 hosts, 9,600 a second, alternating with the bare pattern. A tenth of the machines' time was stolen, and up to half of the worst one's.
These are first figures, from before the rule for contention was tuned; [the benchmarks](../docs/benchmarks.md) have the last.

| | p50, p99, ms | p99 over bare | writes, segments | fsyncs a second on a disk | commits per core-second | committed |
| --- | --- | --- | --- | --- | --- | --- |
| `ad7c76d` | jammed | | 37.6, 43.3 | 568 | 167 | 96.4% |
| the coordinator log | 13.8, 62 | 3.3 | 13.5, 17.4 | 363 | 200 | all |
| again, on worse machines | 14.7, 134 | 3.7 | | | | all |
| with no hot keys | 11.8, 47 | 2.3 | 12.5, 16.1 | 335 | 210 | all |
| with six replicas | 16.2, 82 | 3.1 | 17.2, 22.2 | 461 | | all |

Six replicas cost nearly four writes more, and a sixth of p50. So four remain the default.

## The manager
| | `ad7c76d` | now |
| --- | --- | --- |
| methods of `Manager`, and their files | 133 in 20 | 59 in 4 |
| a branch | 35 public fields; a phase and five flags | 18 private fields; nine states, whose transitions are asserted |
| load policy | inside | `contention` and `admission`, which the host tells what happened |
| lines of `txn` | 4,536, of which 755 were admission | 4,440, and 504 more in `fencing` |

So the objects are smaller, but the code is not. Witnesses and early forces went, and trust, the fence and the restart took their place.

## What we guessed wrong
- **That half the packets would halve the CPU.** On those VMs a commit costs only a sixth less. What is left is the calls, each of which
  wakes four processes, and on an idle virtual core a wake-up takes about 0.4 ms.
- **That a description which had passed 500,000 random seeds was complete.** [A review and two exhaustive models](coordinator-log-model.md) found seven rules
  that it lacked or worded loosely, all before the code ran.
- **That the code would then be right.** Reading it found two more. An economy lost a commit when a server came back in the plain style. And
  a chained transaction could commit without a lock that it had inherited, if a late call overtook the `Prepare`. The simulator had drawn neither.
- **That plain two-phase commit could keep its two round trips.** It had them only through early forces and witnesses, which we would have had to keep
  for it alone. It now takes three.

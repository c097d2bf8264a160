# How the simulator reverts a whole machine

## The problem
The simulator set back only a daemon and its disk. It ended that machine's owners and servers, so no judge saw what an owner is told across a revert: [six such bugs were planted, and none was caught](two-histories.md#what-the-simulator-does-not-see).
The commit protocol was about to be rewritten for this very fault.

## The snapshot
| option (reasoned) | |
| --- | --- |
| `Clone` for hosts, stores and actors | the Raft library's node has none, and every new field of the product would need it |
| fork the process | the judges must outlive the revert, and tests run in threads |
| **a twin of the world, run with the same seed and stopped at the snapshot** | needs nothing from the product. The run up to the snapshot is made twice |

The twin gives the machine its disk, daemon, processes, and the events that were pending among them. In half of the runs its clock goes back too.
These runs are seeds of their own (`amalgam sim --revert`), so every other seed draws what it drew before. They take a third of the steps of a usual seed.

Snapshot and revert are aimed at steps of the *local* protocol, such as a reply, a request to commit or an answer to it. So they need no change when the messages between hosts do.
Leases are off, since a site that uses them has said that no running machine is paused. With them on, 2 of 600 seeds showed an owner a stale value.

## The judges
An id that was open at the snapshot, or was issued later, has two lives. Each is judged as a transaction of its own. A handler keeps what it knows in its own memory, and a job that gets another argument in the second history gets another payload.

| new check | the planted bug that it catches | seeds of 600 |
| --- | --- | --- |
| an owner is shown nothing that was overwritten and acknowledged before it asked | `no-lease` | 6 |
| no id commits writes and is also called aborted, to an asker or in answer to a request to commit | `abort-not-pledged` | 2 |
| no server on another machine undoes a write that commits | `abort-taken-on-trust` | 6 |
| no id commits in both histories with different writes | `forks-go-unnoticed` | 1 |
| an owner is shown no write of its id's other history | `no-lease`, `call-not-pledged`, `repeated-calls` and `half-a-branch` together | 9 of 1,500 |

The last promise has several guards, and no single bug that was tried broke it. Nor did 600 of these seeds catch `call-not-pledged`, `tree-of-two-histories`, `old-copy-votes` or `confirmation-without-proof` alone.

Not judged: a handler that runs on the reverted machine or is called from it; the reason for the abort of an id with two lives; and the loss of a late call's write that nobody has read.

## What it found
With `machines_are_never_set_back`, 83 of 1,000 seeds break a promise. With the defaults it found [a ward that never opens again](bugs/reverted-ward-never-opens.md), in five seeds of 5,000, and [a response from a forgotten run](bugs/reverted-bearer-responds-twice.md), in one of 10,000.
It also found [a loss that was declared falsely](bugs/reverted-ward-declares-a-loss.md), in 31 of 4,000.

## Wrong guesses
- **That the reads which two lives share need no care.** The life that did not commit seemed to be both before and after the one that did: 7 false alarms in 600 seeds.
- **That a handler on the reverted machine could be judged as before.** One was shown the state between a checkpoint and its heir, which the judges take for one transaction.
- **That any pace of work would do.** Servers that wrote every millisecond to disks with fsyncs of 10 ms missed the time limits, which assume that they write no faster than the disks. A pause between writes now lasts at least one fsync.

## What it does not do
It reverts one machine once in a run, and never beside a bad disk, an old copy or a change of members. None of its servers keeps data on another machine.

# Parting the branch

## The problem
One struct, `Branch`, was a transaction's coordinator and its participant, its tree of calls and its recovery. It was spread over 13 files, but each of its methods could change each of its fields.
Each also had the whole `Context`, and so all of `Replicas`. `txn` and `fencing` imported each other.
The next changes are to the commit itself: fewer proofs, guardians that tell waiters, plans, remote owners and early locks. None of them had a place where it could be made alone.

## What there is now
| object | states | owns |
| --- | --- | --- |
| `Coordinator`, only at a root | `Collecting`, `Deciding`, `Aborting`, `Decided` | the decision, the owner, the receipt |
| `Participant` | `Working`, `Voted`, `Recovered`, `Released` | the servers, their records, the votes |
| `Calls` and `Tree` | | outstanding calls and tokens; subordinates, accounts, ballots and the terms that it rests on |
| `Inquiry` | | when a branch that stands still asks its birth group |
| `Withheld` and `Deliveries` | | what waits for a proof of the host's own |
| `Stop` | its cause is `Unknown`, `Known` or `Told` | why a branch has failed, and whom it owes an answer |
| `Branch` | as before, and `Early` or `Late` | its deadline, and the order in which it calls the others |

No part calls its branch. It returns what has happened, as `Coordinator::poll_outcome` and `Coordinator::advance_abort` do, and the branch acts on that.

| | before | after |
| --- | --- | --- |
| fields of `Branch` | 33 | 18, of which 9 are parts |
| flags among them | 4 | 0 |
| methods of `Branch`, and their lines | 184, 2,671 | 151, 2,056 |
| functions in `core` that may change all of `Context` | 356 | 140 |
| those in `txn` | 214 | 0 |
| methods of `Replicas` that `txn` calls | 26 | 0 |
| files in an import circle across `txn` and `fencing` | 15 | 0 |
| assertions in `txn` | 5 | 16 |
| lines in `txn` and `context` | 8,077 | 9,711 |

Three circles are left, each between a module and its own children: `branch`, `calls` and `coordinator`.

## Options
- **The narrow log as a trait, or as a borrowed struct.** A trait would let a test fake the log, but the simulator already runs the real one, and the news needs the same `Replicas`. So `TxnLog` is a struct whose field only `context` can see.
  A wrapper of `&mut Context` with accessors was shorter still. It loses the separate borrows, as in `cx.servers.notify(.., cx.out)`.
- **One state machine or several.** The branch could have dropped `Deciding` and asked its coordinator. But every step matches on the branch's state, and subordinates have no coordinator.
  So both keep a state, and `Branch::check` asserts after each step that they agree. Tests and the simulator run with that, and releases do not.
- **Whose the ballots are.** The first plan gave them to the coordinator. But every subordinate collects ballots too, to pass them up. They are the tree's, and the coordinator borrows them to decide.
- **No `Ended` for the participant.** After a commit a branch may linger for delayed servers, and must still know that it voted. The branch's own state says that it has ended.
- **The circle.** `txn` asked `fencing` two things: whether a vote would be collected after a gap, and what is settled. Both only read the ledger, so they moved to `TxnLog`. No events were needed.

## How we know that nothing changed
The simulator is deterministic, and its trace shows all that happens. We compared a checksum of each trace with that of a binary from before the change.
That was seeds 1 to 200 in each of five mixes: plain, `--defaults`, `--revert --amnesia`, `--failover` and `--vetoes`. All 1,000 were the same after the second step and after the third, and the 200 that we ran after the first.
The stories and `dev/sim/tests/costs.rs` pass unchanged. Of the 90 planted bugs in this code, the 89 that name a test are still caught.

We did not time it. A `TxnContext` is some fifteen words, made once for each input, and cancelling calls now allocates one list.

## Where the next changes go
| change | place |
| --- | --- |
| skipping proofs | `Basis::cheapest` and `Proofs::pledge` choose what proves a record. A branch's pledges for calls and replies all pass `Withheld::pledge`. The proofs that guard against a pause have other doors: `Deliveries::pass` for a standby, and `Coordinator::decide` for a reader's end. Only that of `confirm` shares the door, and needs its own |
| guardians that tell a waiter | `Coordinator::decide` appends the decision. `Branch::obey_commit` already takes a commit from somebody other than the superior |
| plans, and remote owners | `coordinator::owner::Owner` is all that a root knows of its owner. `Manager::begin` and `Shared::aborted` still name a session |
| early locks | a new state of `Participant`, between `Working` and the end. `Participant::commit` and `release` tell the servers, and `Deliveries` can hold a call back |

## What is left
- `Branch` is still large. A failure can begin anywhere and reaches every part, so `abort.rs`, `returns.rs` and `watch.rs` mostly put calls in order. About 45 of its methods only answer a question.
- `TxnContext` is the same for all parts, and so is `Shared`. That a coordinator sends nothing to servers is a convention, which the compiler does not check.
- `TxnLog` has 23 methods, not five. It gives the whole ledger to read, and `Groups` for the logs of other hosts.
- `fencing` keeps the whole `Context` and calls the manager, since failover shares its collections and relays.
- `.birth` still means the id's origin, the owner's host and the coordinator. They stay one host when an owner is remote, so no id for the coordinator was added.
- `Attach` keeps its flags.
- The code grew by 1,600 lines: imports, signatures and accessors.

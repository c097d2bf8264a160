---
state: fixed
id: G3
---
# A machine that was set back with its memory forgot what it had promised without logging it

G3.
Found by the independent reviews of `7223469`.

## How it showed
After a running machine was reverted to a snapshot with its memory, a transaction that began there could get the id of one that had committed, and other hosts then committed
its half-done work. A reverted voter lost its implicit vote and its locks, and a reverted birth host aborted what it had committed.

## The cause
[The checksums](set-back-machine-overwrites-commits.md) guard the log. But votes, aborts and replies left a host without a word in its log, which is what made a commit take one force.

## The fix
By default a host now forces a *pledge* of each message that binds it, after it has acted on it and before it sends it (`txn/pledges.rs` has the argument).
- Prepare, votes, vouchers and late calls are pledged. So is an abort, before a prepared branch or an owner that has asked to commit takes it for true.
- Ballots carry a sum over the calls and returns of their branches, so the root commits no tree that has met both histories.
- A branch refuses an ordinary call once the owner has asked to commit, and a call whose transaction is chained if its own is not, or the reverse.
- There are no implicit votes. Those, and the earlier speed, take the new setting `machines_are_never_set_back`.

The coordinator log could not be kept. A branch that is prepared from its return on must take a further call, and cannot undo it if that came from the other history. And it
commits on hearing that its id did, although the ledger's one bit cannot say that the decision counted this branch. A chain of polls in the guardians' memory would save
the fsyncs, but is lost when they restart.

Like the checksums, this does not hold with [three replicas or one](set-back-with-an-odd-number-of-replicas.md). It also takes the default on every host. A host without a majority still frees its own locks, and those of all branches that have not voted. [What the machine's own processes do](processes-that-are-set-back.md) took further pledges, which the table does not count.

## What it costs
| with four replicas, in the simulator | with the setting | the defaults |
| --- | --- | --- |
| a call to a store on another host | no force | one force |
| a commit on three hosts, called by the owner | 1 round trip, 1 force | 4 and 3 |
| the same in a chain | 1 and 1 | 7 and 5 |
| p50 and p99 of `sim-load --hosts 16 --rate 2400 --seconds 5` | 9.4 and 20 ms | 22 and 102 ms |
| fsyncs and packets for each transaction there | 2.8 and 29 | 10.6 and 57 |

Readers force too. A prepared branch hears of an abort a round trip and a force later, and not at all while the birth group has no majority. The owner then hears `unknown`. In return no restart
waits for another group. There is a new kind of record, and two optional fields between peers.

## Tests
`a_transaction_that_begins_after_a_set_back_is_not_taken_for_a_forgotten_one` passed unchanged, and has [changed since](set-back-host-forgets-a-first-call.md). `stories::two_histories` sets each of three hosts back from every step of a commit to every earlier one, with
its processes and the messages in its buffers. `a_reader_is_not_shown_what_was_written_after_its_host_was_set_back` covers locks, and five more stories in `set_back` the other rules. Each
rule was switched off in turn, and a story failed. With `--defaults` one seed in three of the simulator begins with this
fault, whether or not the host has logged anything. Its owners are still stopped, since the judges know a transaction by its id. No real machine was reverted.

Tests of implicit votes, fences and their costs run unchanged under the setting, and so do the simulator's earlier seeds. All others now run with pledges.

## An independent check
It did not cover [a database on another machine](set-back-host-undoes-an-outside-part.md), and [hosts with mixed settings aborted healthy calls](mixed-settings-aborted-overtaken-calls.md); both are fixed. The tests of load had no twins, and six of them
[fail with the defaults](defaults-carry-less-load.md) for want of capacity. The three planted bugs, put in by hand, each failed a story. A repeated voucher now has a story that fails without its pledge, and in another, commits with implicit votes survive a crash after which the setting is off.
The stories that moved under the setting are otherwise unchanged, and so as strict for it, but no longer cover the defaults. Two in `old_copies` are about more than implicit votes and had no twin; each now has one, which passes. The moved tests with real processes were only read.

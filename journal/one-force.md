# One force

A commit now survives a machine that is reverted with its memory, and waits for one force. At 40 hosts its p99 fell from 16 to 20 s to 65 to 140 ms.
**That misses the target**, which is twice the 7 ms of the unsafe `7223469`. [The manual](../docs/commit.md) has the protocol, and [the benchmarks](benchmarks-of-0.2.0.md) the figures.

## The problem
A reverted machine forgets locks that it granted and replies that it sent. `a3d0c0d2` survived that by [forcing a pledge before every message](two-histories.md) and [polling before every call](old-copies.md).
Each was added for one bug, and each put a force or a round trip under the locks. Hot keys then jammed.

## The options
| option | verdict |
| --- | --- |
| Keep the pledges, and tune them | A call still waits for two forces |
| Trust the machines, by a setting | That is `7223469`. It loses commits, and the default must be safe |
| Force each return, as its vote | One force for each stage of calls. A sketch had a p99 of 4 to 6 s at 40 hosts on one disk |
| **Prove each return from the guardians' memory, and put the redo in the decision** | Chosen. Only other machines can notice a rollback, and their memory is enough for that. Disks are needed once, for the decision |

The last two differ in one choice, in `txn/proofs.rs`: a return is forced whenever memory cannot prove it. We wrote both at once, so forcing every return was not measured by itself.
[A mode that skips the proofs](commit-without-proofs.md) came later.

## What went, and what came
Pledges before messages, polls before calls, leases, eras, vouchers, briefs, orphans, learners and trust records are gone. Proofs, accounts of calls, news and the gap take their place.
`txn` is about as long as it was, 6,600 lines, so the gain is in the number of rules and not yet in the length.

[The model](commit-model.md) changed the first design in these ways. Each has a seed that fails without it.

| first design | what broke | now |
| --- | --- | --- |
| A restarted guardian counts again after a poll | A delayed append proves an entry of the erased history | It counts once the others have forced a later entry |
| An idle host simply records that it has no witnesses | The erased history can go on with proofs from memory | It forces an entry first |
| The root's first call needs no record | A reader's id is used again by a writer, and the reader's late outcome undoes it | Every call has a record |

These are our own choices, made for simplicity:
- **News is a set that only grows:** for each birth host its term, and ranges of dead ids. Merging needs no order and no rounds.
- **A guardian's restart ends no term**, so it aborts nothing.
- **A refusal that has no proof is no answer.** The caller declares the transaction dead, which is cheap.

## What we got wrong
- **Volatile servers first got Prepare**, since they seemed rare. A third of the standard mix's servers are volatile, so most transactions took the slow path. They now vote with the return, and the root takes that vote back before it calls them again.
- **The first build lost a commit and showed mixes**, in cases that the model leaves out. [Stories found them](bugs/faults-of-the-one-force-commit.md).
- **The slow start went blind**, because it had timed the polls before calls. It now times the root's proofs.

## What each change gained
40 hosts of 30, 6,000 a second, three alternating runs of 6 s on an idle machine with 32 cores.

| build | p99, ms | TCP segments | commits per core-second |
| --- | --- | --- | --- |
| an entry for each reply | 28, 123, 199 | 45, 48, 49 | 224 to 233 |
| **one transaction's replies on a host share an entry** | 78, 45, 44 | 42, 42, 41 | 234 to 238 |
| and eight times as long before a late proof is asked for | 72, 140, 87 | | no gain |
| and [two plain writes with a sync each](mirror-cost.md), for the mirror | 39, 57, 59 | | 227 to 233 |

Only the shared entry was kept. At 8 hosts, `force_pace_us = 0` changed nothing either.

## What limits it
**Packets.** A transaction has 4.5 entries that are only proved, 13 messages from guardians and one force. That makes 32 socket writes, where `7223469` has 13.
The daemons' CPU grows nearly in step: 2.5 ms for a serial transaction against 1.4. The profile is flat. At 8 hosts and 3,000 a second the daemons use 7.4 cores, so work queues in their event loops.

**The shared disk.** With the logs in memory, p99 at 40 hosts is 15 to 20 ms, against 4.5 to 5.5 for `7223469`. The rest is the disk, which carries [18,000 to 30,000 mirrored forces a second](mirror-cost.md) and is asked for 10,500.

To try next: send an entry to two guardians, and to the third only with the force. Let a guardian's word ride on other traffic. Spare the root's entry for a stage by letting the owner say that it will write.

## What a review of the code found
Two faults, each with a story that failed before its fix. A birth host's held redo had no limit in bytes once a voter had over 64 open votes, so it now asks what is settled after each MiB.
And a record that a reader at the root wrote during the decision got no outcome, so it is now void.

Three more were suspected from reading alone. A story confirmed each, and [all are fixed](bugs/faults-around-the-fence.md).

## Not built
**An unforced tail that outlives the daemon.** A crash of one daemon needs no fence, since its guardians remember. A crash of two in a group does, although their machines' memory is intact.
To spare that fence, a guardian would have to put each entry in the page cache or in shared memory before it tells the caller. That is more work on the path of every return.
A start would then have to trust a tail that no fsync covers, and a witness would be named by its machine's boot and not by its daemon's run, which the mask and the gate both use.

All that would save a round trip and a force after two daemons crash together, or a wait if another group is closed at that time too. It would not help after a power loss, and SIGTERM needs no fence anyway. So we left it out.

# The ledger first, the records later

An independent check stopped one guardian while its ward's store took values of 256 KiB. Then it killed the ward with a commit in doubt, and
started that guardian. Three replicas of four answered, so a decision was owed in 5 s. It took 7 s after 256 MB, 12 s after 512 MB, and 22 s
with 1 GB and an empty disk. [A pull](ledger-and-cleaning.md) fetched every record before it touched the puller's log, and until then the
guardian could neither pass the gate nor acknowledge the entry that closes the dead ward's term.

A million seeds had missed it, because a simulated host holds a few kilobytes.

## Options
| option | time to decide with 4 GB | |
| --- | --- | --- |
| copy faster than 100 MB a second | 4 s at 1 GB a second (reasoned) | it still grows with the state, and takes the disk from the host's other groups |
| let the other two guardians decide alone | at once | two of four are no majority, and the ward may be alive |
| keep the old log, and vote from a second, newer ledger beside it | independent of size | two logs in one replica, and the group could still commit no record until the copy is done |
| **install the ledger at once, and fetch its records afterwards** | independent of size | a replica can be up to date and yet lack records |

We took the last. The pull lost its second stage, and `group/backfill.rs` fetches whatever the ledger names and the disk lacks, from any
replica. A ward that has gaps votes and even leads, which settles its old terms, but it does not open. Nothing on the disk says that a replica has gaps: recovery
finds them by comparing. So gaps no longer count as damage, unless the replica is the only one.

## Why no record is lost
An entry is first committed by a majority that stores the entry itself, since a snapshot covers only what was committed before. So each record starts on three
disks of four, whatever gaps those have elsewhere. It stays on them unless a disk goes bad, and a bad disk counts as bad until it has no gaps.

We first thought that this was the whole argument. But a sound replica gives up entries in two places, which was harmless only while
it fetched everything first:

**When it installs a snapshot.** It may have been counted for an entry without ever hearing that the entry was committed. With a third replica that
never had it, two lost disks would then lose the record. The record's name does not tell whether to keep it, because one that was never committed may have had the same.

| option | |
| --- | --- |
| fetch just those records before installing | it can deadlock: the only live copies may be in such entries on two replicas, each waiting for the other |
| put every term's first index into the snapshot | it grows with every election, for ever |
| **the ledger says in which term each record was logged** | one pair of numbers for each server and term that still has live records. Within a term a name is unique |

**When it enters a new epoch** without having reached the handover. The old rule, that the majority which commits a handover holds the whole log, is false
if one of them has gaps. So an acknowledgement now says whether its sender has any, and the leader proposes a handover only once a majority has acknowledged everything without. Refusing the
handover at a replica with gaps would have been simpler, but it would have kept that replica from every later entry, and so from deciding.

## What it costs
- A replica with gaps has dropped what lay below the new tails, so for a while it holds neither an old state of a server nor the new one. Only
  [the last resort](../docs/guarantees.md#while-members-change) can notice. It keeps each server's records up to the first gap, and names those servers.
- A guardian with gaps is shown as not caught up although its disk was never bad. That errs on the safe side.

## How it is checked
The simulator has two new ingredients. In a quarter of the storms fetched records come late, so that faults find replicas with gaps. And a *straggler* returns just as
another replica fails, while no fetched record arrives for longer than the 5 s that the judge allows: that stands for a state of any size. The old code failed it at seed 230.
The replicas' fuzzer runs with slow fetches too, and each rule above has a story and a planted bug.

The simulator found one bug in the first version (seed 173). An apprentice held, but had not applied, the entry that dropped the records which it kept asking for. An invitation now says
what is committed.

## Measured
From the start of the guardian's daemon to the decision, with eight real hosts on one busy machine. One run each, of a development build:
`AMALGAM_MEGABYTES=4096 cargo test --test daemon large_state -- --ignored --nocapture`.

| the guardian | before | after, 1 GB | after, 4 GB |
| --- | --- | --- | --- |
| missed all of it | 12 s with 512 MB | 0.28 s | 0.29 s |
| has an empty disk | 22 s with 1 GB | 0.35 s | 0.38 s |

A guardian that restarted with gigabytes on its own disk was still away while it read them. [Restart points](restart-points.md) mended that.

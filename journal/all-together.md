# The simulator on all features together

Tokens, checkpoints, changes of members and the guard were built side by side. That left two seeds that nobody had explained,
and fresh campaigns found two more. Only the last changed a judge.

## Seed 222830: no order fits two checkpoints
This one could have been a wrong answer. In the trace a store is asked twice to vote and keep its locks, and at the second ballot
lets another transaction write. That looks like [the simulated server's fault](heirs.md), but a likeness is no proof. So we rebuilt
the code that had failed, with an operator in every seed as it had then. It failed on the same two transactions, and with `edc9605`
as the only change it passed. That commit touches only the simulator. The SDK reads `keep_locks` from each `Prepare`, and keeps no copy.

## Seed 105256: 45,056 bytes at rest, where 42,548 are allowed
We suspected the cleaner, as [last time](second-attack.md). It had counted right: the host's own ledger took 10,581 bytes, beside 3,128
of records. The host had been through 436 terms, and each term with a commit had a bitmap, which takes 28 bytes before its first member.

| option | |
| --- | --- |
| count the ledger's size in the judge's bound (reasoned) | the waste stays, and no ledger could ever be too large |
| one bitmap for all terms (reasoned) | a key of 128 bits, and still a header for each term |
| **list the commits of a term that has at most 16** | under 12 bytes for a term with three. The same seed ends with a ledger of 1,768 bytes, though by another course |

Saved ledgers of the old kind are still read. An older build cannot read the new ones. A host with thousands of terms would still
exceed the bound; real segments are large enough that it would not matter.

## Seed 3011380: an heir aborted in a healthy cluster
A transaction that changes nothing writes no decision, so once it is over its outcome reads "aborted". That harms nobody, unless
it is a checkpoint. Here a stranger asked for the outcome, the answer overtook the commit on its way down the tree, and the host that
heard it aborted the heir. A lost `Commit` did the same. No answer was wrong, but locks were lost without cause.

| option (reasoned) | |
| --- | --- |
| a reader with an heir ignores "aborted" | then nothing tells it of a real abort |
| the root answers from the heir that it still has | not once the heir is over, and guardians cannot |
| **every checkpoint writes its decision** | one force more for a checkpoint that only read, and `outcome` tells how far the work got, as the guide says |

## Seed 3114813: a group that stays at its gate
The next campaign found this one, and here the simulator was corrected. A ward proposed a handover and was removed. While that
waited, the newcomer was wiped. It then knew of no duty, looked well, and so the simulator went on to wipe a guardian too. The next
epoch began with a dead ward, two lost disks and one good one, and stalled. No answer was wrong.

No rule can open that gate. The ward and the two forgotten runs are a majority of the new epoch, and for all that the others know
they have committed something. The fault model already counted such a newcomer as a lost disk, but the simulator did not, and the
model spoke of the stall only for three replicas. Now the run owes safety alone, as after any two lost disks, if the newcomer and
another member were both spoilt between its last `Ready` and the new roster, and fewer than two living members are left. No fault is withheld
for this. An operator should not restore or replace a disk until `amalgam fleet show` passes for the whole fleet.

A review found that too wide, since it excused every group for the rest of the run. Now it excuses the decisions and cycles of that group and its ward alone,
and ends as soon as anybody leads in the new epoch. Until then the run need not come to rest, because the group's other members cannot.

## Fuzzing the new messages
The fuzzer's cluster now has tokens, checkpoints, hand-overs and moves of guardians. [fuzzing.md](fuzzing.md) has the figures. It raised three alarms.

| alarm | |
| --- | --- |
| a ledger read back unequal | a senseless bitmap with an empty part, which the new lists did not preserve. Such parts are now dropped as they are read |
| hosts did not come to rest | a transaction with a forged, long timeout had been handed over, and rightly outlived its owner. The cluster now takes over every token at the end, and still allows nothing to be left. That hid offers that never expire, so it has since been narrowed to transactions whose owners asked for over 5 s |
| a host sent to one beyond the map | after a forged roster. A true roster may name such a host too, and the daemon answers with a lost link. So does the cluster now, in that target alone |

Two planted bugs no longer compiled, which `scripts/plant-bugs --check` cannot see.

## The long runs up to `a3d0c0d2`
These were all made before [the commit with one force](one-force.md).

| run | commit | result |
| --- | --- | --- |
| 40,000 seeds from 2704060000, half with `--defaults` | `fdd8b2ee`, the last change to the core | all pass |
| 60,000 seeds from 2703060000, half with `--defaults` | `9f411031` | two fail: [a peer that was given up early](bugs/beat-counted-for-more-than-it-took.md), which is mended, and [a sudden quota](bugs/quota-met-in-a-rush.md), which is open |
| eight blocks of seeds from 2702060000, seven of them cut short | `a7cd6dcd` | seven meet [a crash](bugs/giving-up-the-only-replica-crashed.md) and one [a refused word](bugs/slow-guardian-refused-the-word.md), which are mended. One meets [a long log](bugs/trim-was-skipped-or-too-short.md), which is open |
| 80,000 seeds from 2701060000, half with `--defaults` | `4923c7d4` | one fails, by [a fault of its judge](bugs/judge-looked-as-a-server-woke.md) |
| `FUZZ_INPUTS=1000000 FUZZ_SEED=2701 scripts/fuzz` | `fdd8b2ee` | all targets are clean but [`long_fields`](bugs/long-field-costs-a-later-turn.md), which is open |
| `amalgam chaos` for 60 s with 4, 5, 8 and 12 hosts | `fdd8b2ee` | all pass |
| `amalgam chaos --hosts 40 --rate 1000 --seconds 90 --seed S`, for 920 to 961 | `b3f7851` | 63 minutes in all, each run on a VM of 8 cores; all pass |
| `FUZZ_INPUTS=1000000 FUZZ_SEED=S scripts/fuzz`, for 909 to 919 | `f61d0d2` | [13 targets](fuzzing.md) clean, at 11 million inputs each |
| `scripts/plant-bugs` | about `b8e5598` | [104 of 104 caught, two of them by stories that were written when they survived](planted-bugs.md#the-coordinator-log) |

The last three rows are from before [the fixes for correctness](bugs/README.md), and neither a million seeds nor all planted bugs have been run since.

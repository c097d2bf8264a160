# Redo that rides the vote

> Since [the commit with one force](one-force.md), redo rides the vote by default, and its price is the wait that this entry feared, after a power loss.

> **Superseded.** We later judged its price worth paying, made it smaller, and built it anew as [the coordinator log](coordinator-log.md).

**Built, measured and removed.** It needs half the packets and about halves the latency. It lost because one group without a
majority can keep every host in the fleet from starting. The code is commit `1a76569` (`core/txn/{ride,fence}.rs`, and the
stories in `rides.rs`). Its base, "main" below, is `7dead02`, which has offers, early forces and witnesses.

## The problem
Our commit call takes two round trips and two forces: the participants', and then the decision's. One of each is the least
that survives a lost disk. We set the test beforehand: a faster design loses if one lost group keeps the fleet from restarting.

## The design
- A subordinate whose servers have all offered *promises* in its Return, which also carries its redo (4 KiB at most) and
  the votes from below it. It forces nothing; its records leave within 50 ms, in large batches.
- If every host's latest word is such a vote, the root writes their redo with its decision. There is no Prepare and no
  witness. Otherwise the whole transaction takes the usual path.
- The birth group's ledger holds the redo until the participant releases it, by a watermark on a later Return.
- A vote rides only to a birth host that the participant's own ledger names as *trusted*, for one term of that host. The
  first vote forces that record and takes the usual path. Trust expires after 10 s without use.
- A host that starts *fences* its earlier votes at every trusted group and collects the committed redo, which it writes
  under the old LSNs with void records in the gaps. The birth host answers from within the trusted term. If it is dead, its
  guardians take over, and any ledger that has passed that term can answer. This stops old copies too.
- A server that died with read locks or volatile state may not attach again until those transactions have ended.

## What it gains
`amalgam bench` on an idle machine of 32 cores, main and the experiment (at `5cbc226`, which lacks only the second fix
below) in turn. Medians of three runs of 5 to 12 s. Times are in ms, CPU is the daemons' µs, and the last three columns are
for each transaction.

| | | p50 | p99 (range) | commit call, p50 | packets | CPU | log bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 hosts of 30 services, 6,000/s | main | 9.3 | 41 (31 to never¹) | 5.8 | 28.5 | 2,495 | 1,264 |
| | ride | 3.4 | 19 (15 to 21) | 1.7 | 13.2 | 1,664 | 1,507 |
| 8 hosts, 4,000/s | main | 4.1 | 10.3 (7.8 to 12.2) | 2.3 | 22.2 | 1,483 | 1,240 |
| | ride | 2.9 | 5.4 (5.3 to 5.8) | 1.3 | 12.0 | 1,134 | 1,483 |
| 16 hosts, 2,400/s, `--fsync-ms 5` | main | 23.4 | 4,230² (2,860 to 4,350) | 20.2 | 44.5 | 2,926 | 2,266 |
| | ride | 12.5 | 47 (47 to 56) | 10.6 | 13.0 | 1,451 | 1,494 |
| 16 hosts, 2,400/s, `--payload-bytes 1000` | main | 3.8 | 8.6 (7.5 to 8.8) | 2.2 | 27.9 | 2,502 | 18,679 |
| | ride | 2.8 | 6.5 (6.0 to 6.6) | 1.2 | 13.2 | 1,596 | 25,917 |
| 16 hosts, 1,200/s, `--payload-bytes 16000`³ | main | 5.3 | 18.5 (14.2 to 20.5) | 3.0 | 29.8 | 3,893 | 351,442 |
| | ride | 4.6 | 15.1 (15.1 to 16.4) | 2.6 | 28.7 | 3,696 | 353,600 |

¹ The hypervisor withheld more CPU in main's three runs than in the experiment's, and the worst collapsed. Its calmest had
p50 7.1 and p99 31. ² The hottest key gets 50 updates a second and is held for over 20 ms, so it jams. Half the holding time
keeps it clear. ³ Too large to ride, and the times are within each other's noise.

`amalgam sim --cost` counts one round trip and one force, against two of each. When one host cannot ride, the others have not
forced early, and it is three round trips and two forces. Our first run on a busy machine collapsed as main's does: the
design is no cure for a lack of CPU.

On 50 VMs of 8 cores (200 hosts, 30,000 a second, one run each) it had a p99 of 10.5 ms and 13.6 packets with the standard
hot keys. Main had 20.8 ms and 29.7 packets with keys a tenth as hot, and was close to jamming with the standard ones. At 400
hosts and 60,000 a second from a cold start both collapsed; this branch has none of the later cures for [stalls](stalls.md).

## What it costs
**Restarts depend on strangers.** In a story, 12 hosts have all worked for host 0 and nothing is in doubt. All lose power, and
hosts 0 and 1 stay down. Eight of the others have a majority of their own groups, and none of them opens. The same with real
processes, counting the transactions begun from second 6 to 13.5 (one run each):

    amalgam bench --hosts 16 --rate 500 --seconds 14 --retries 0 --fault kill@4s+10s:0,1 --fault kill@4s+1s:2-15

| | begun | committed | birth hosts that committed any |
| --- | --- | --- | --- |
| main | 3,764 | 1,258 | 13 of 16 |
| ride | 3,764 | **0** | 0 |

This is not rare. With the placement that `amalgam init` makes for 400 hosts, if 2, 4, 8 or 16 random hosts fail to boot, some
group lacks a majority in 2%, 13%, 48% and 94% of draws. If that group is lost for good, the fleet never starts again, and
rightly: confirmed writes of other hosts may have been only there. Nor does it take a power loss. A single host, or a single
server with a read lock, that restarts while it is cut off from one such group stays closed until the cut heals.

**No sound protocol avoids it** (reasoned). Say a vote of P can commit at B before P's own group knows of it. Take one
history in which it did, and P crashed at once, and another in which B never called. P's guardians are the same in both, and so
is P's disk if it is an old one, which P cannot tell. To serve would lose a commit in the first history, so P must hear from B's
group in both. Two of its four replicas are not enough: only one of them need have the decision, and that may be the old disk.

**Expiring trust does not bound it.** It helps when the group is lost first and the restart comes later; the story passes
after 15 idle seconds. But a vote rides only if its birth host is trusted already, so with evenly spread callers *the share of
votes that ride is the share of hosts that a lost group blocks*. Calculated for 400 hosts, each joining 375 transactions a second:

| trust lasts | hosts that one group blocks | transactions that ride (1 to 4 subordinates) |
| --- | --- | --- |
| 50 ms | 5% | 1% |
| 1 s | 61% | 34% |
| 3 s | 94% | 86% |
| 10 s | 100% | 100% |

Trust for each server or key gives the same equation in smaller pieces.

**Smaller prices.** A participant is in doubt from its first reply, and can no longer abort by itself. Small redo is written
twice. And a server's log is no longer a prefix of what it wrote: a record can survive while an earlier one is lost, which
everybody who writes a server would have to allow for.

## What the simulator found
| seed | what went wrong | the fix |
| --- | --- | --- |
| 7, 13, 126 | T1 is prepared and ends, and T2 overwrites its key and rides. A crash loses T1's end, T2's redo is collected, and T1, now "in doubt", commits over it | the store's recovery lets later redo win. We had thought that the daemon could hide all this from servers |
| 35598, 44656 | a voter that is cut off from the root alone cannot abort, the root knows of no trouble, and 5 s pass | it pleads through the birth host's guardians |
| 7508 | an old copy's vote commits after its successor leads the group, but before the fence | **still fails.** The successor collects that redo before it serves, so we believe that the answers are right, and that the judge dates the takeover too early for this design. We left the judge as it is |

The other 59,999 of 60,000 seeds pass (569,000 decisions on riding votes, 3,949 records collected, 188 votes fenced), as do
three runs of `amalgam chaos`. The cheaper variants fail:

| without | first seed that fails |
| --- | --- |
| any fencing or collecting | 5: a committed write is lost |
| the fence (collect only) | 337: a replaced copy's work commits; 565: a committed write is lost |
| waiting until trust is forced | 23: a committed write is lost |
| the wait of a restarted server | none in 4,000, a blind spot. By reasoning: its reader goes on to see what overwrote its read |

**Not built:** an exhaustive model; a fallback for each host instead of the whole transaction; answers to a fence in several
frames. Deep trees ran in the simulator but were not timed, and the process tests were not run.

## What could be tried next (all only reasoned)
- **Votes that nobody asks for.** A participant sends its vote when its early force is done, or its guardians acknowledge
  straight to the root. That saves the Prepare, or half a round trip, but not the replication, which is most of the packets.
  It is sound for writers whose locks are all logged; readers still need a question after the last lock is taken.
- **Announce the call.** The root tells the callee's guardians of the call as it makes it, and they force a note. A restart then
  depends only on groups with calls under way (the first row above), and the commit call is one round trip. It costs as many
  packets as today's force, and storage outside Raft.
- **Believe the host's own disk.** With the vote and its read locks forced locally, a host could start without asking. That is
  wrong on an old disk, so it takes a counter that cannot be rolled back, or a person's word, and a weaker fault model.

# Making the files before the promise

**Taken back.** The code is in `47a8aca5`, and the bugs that it ended are open again. The rest of this page describes that code.

| what was found | |
| --- | --- |
| Seeds 1460 and 37383395344461, of some 9,000 | A disk with a quota stayed full for good, and in the first its host stayed closed |
| Small disks | Four times as many tries failed as before: see below |
| Redo counted towards what a server may have on its way to the disks | While disks hung, 4 MiB of redo also held back that server's reports of waits, and so hid a cycle. Before, that took 17 MiB |
| Checkpoints of unknown size | They booked nothing, and could still fail to fit |

The second seed was traced. A pass ends by writing each changed replica's promises again, and the reserve no longer held room for those. [A patch](reserving-space-promises.patch) passes both seeds, but has not met the others. A next try should count those promises always.

It also mended three things, which have not been tried on the code that stays: a raised quota can go unnoticed, a store at its largest size can be refused for good, and one transaction's redo can delay its host's other decisions.

## The problem
Five open bugs said that a full disk could stay full. All had one cause: the log counted on room that the file system had only reported. Another program, a hidden quota or another host's checkpoint could take it.
Each earlier attempt had tuned the number of spares against that report.

## Options
| design | |
| --- | --- |
| A log of a fixed size, allocated whole, with a fixed share for each ward | It ends every guess. But somebody must choose the size. A default that holds a store of 1 GB takes 24 GB on each of six replicas, and a benchmark puts up to 1,000 hosts on one disk. One large store could use only a sixth of each disk. A host whose disk is nearly full could not upgrade. Reasoned, not built |
| Room for every server's next checkpoint at all times | No messages, since each replica can read the sizes from its ledgers. But no disk could ever be over half full, and a fleet above that would refuse all writes after its upgrade. Reasoned |
| Spares for the whole reserve, beside the garbage | [Tried before](bugs/quota-met-in-a-rush.md). An idle log keeps two saves, so this makes it three, which is more than the simulator allows |
| Checkpoints that can be given up | Every SDK would have to take back records that it has forced. Reasoned |
| **Make the files for each promise just before it is given** | Chosen |

A new log still takes five files. No force does more work, and the log's format is the same.

## The cleaner's reserve
The reserve is one and a half segments and a save. The spares now hold all of it, and whatever can wait does so until they do.

What makes that affordable: **the garbage before the last save is as good as a spare.** A pass needs no save until it reaches the last one, and by then it has freed that garbage. So a save only turns spares into garbage, and a pass turns it back.
With a ledger of 30 segments, an idle log has 66 files, though [more on a small disk](bugs/idle-log-keeps-the-spares-of-a-shortage.md). Its spares are made ahead of a save, where they used to be made behind it, with commits waiting.

Wrong guesses on the way, each shown by a test that already existed:

| guess | what happened |
| --- | --- |
| A pull may write its snapshot into the reserve, as before | The reserve for that is often garbage now. A guardian took a snapshot of four segments with two in hand, and stayed full. A pull now counts all that it writes |
| Garbage may also stand in for entries that are not applied | Their records can be copied at any moment, and not only by a save. One seed of 30 stayed full. They always have real spares now, and 90 seeds pass |
| A copy that has arrived can wait in memory for its spares | It was then adopted outside the checks that a message passes, and the fuzzer broke an invariant. Now a part is dropped, and asked for again, until the spares are there |
| The cleaner can always wait for spares | Promises do not wait. A flood of them on a slow disk kept the spares behind, and the log grew to 310 segments where 100 are allowed. It does not wait once the frames have outrun the files |
| A save's spares can be made as soon as it is planned | A trickle of writes keeps a large save planned nearly all the time. `Rest` found logs too large in seeds 2199953320873 and 1099521673000. They are now made 100 ms before the save is due. With a lead of a second, the first seed could still fail |
| They can always wait until the save is nearly due | A log that was written hard had filled its disk of 70 segments by then. A log that has grown by four segments makes them at once. Two and six also pass that test, and eight did not |
| Spares that nobody wants can go after a delay | A ledger that had shrunk kept 20 files for too long. They also go whenever released files do |

One expected failure was not about checkpoints at all. Its disk of 14 segments had room for both of them, but the cleaner left less than a segment of garbage alone. A disk that takes no entries now cleans for any gain.

## Booking a checkpoint
A ward names what its checkpoints have yet to write in each message. Every replica makes files until its log could hold all that is booked, and then says so. Garbage counts here too, and the rest are files that the checkpoint would have made anyway.
The server is asked when its host and a majority have answered. Each disk answers only if all bookings fit together, so two wards cannot both be told yes by it for the same room.

| between two wards that book at once | |
| --- | --- |
| Each disk serves the first | Three disks of six can serve each, and then neither has a majority |
| The lower host wins | A yes would have to be taken back, perhaps after the checkpoint has begun |
| **Both give way, for a random time of up to 500 ms** | Chosen. It needs no state on the disks' side |

It costs a round trip and the making of the files before a checkpoint of over a segment, and two polls a second while that lasts. There may be gigabytes of spares at a crash, so a start reads only the first page of those beyond the fourth.
Nobody can book more than is stored: the ward limits a server to the size of its records, and a guardian limits the ward to twice what it holds of them.

## On real processes
An independent check ran six hosts, each with a small file system in memory, and two stores of 12 MB whose values were rewritten all the time. It killed daemons and stores, filled and freed the disks, and went from 0.3.0 and back on nearly full disks.
No commit was lost or mixed, and writes always went on.

Disks far below the size that the manual asks for refuse more than before. These are debug builds on a busy machine, with 120 MB as that size:

| in 30 s: commits, and tries that failed | 0.3.0 | with bookings |
| --- | --- | --- |
| disks of 120 MB | 373 and 0 | 389 and 0 |
| disks of 80 MB | 209 and 204 | 170 and 868 |
| the same, commits in a longer run | about 350 | about 60 |

The likely cause is that one host's booking shrinks the other's share at once. That store's redo is then refused, which brings on its own checkpoint, and so they take turns.

## What it did not do
It was meant to delete more than it adds, and does not. It removed the cap on spares and the host's own count of promised room, and added the bookings.
Servers with under a segment of records, and checkpoints of unknown size, book nothing, so the older rules that hold back their forces stay.
Latency on real disks was not measured.

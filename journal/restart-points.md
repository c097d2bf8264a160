# Restart points

After [backfill](backfill.md), one wait still grew with the servers' state. A daemon read its whole log before it listened, and until then it was
no part of any majority. With 4.5 GB on a guardian's disk, and none of it in the page cache, a decision that needed that guardian took 2.5 s. That disk
reads almost 2 GB a second; one that reads 250 MB would have broken promise 2 with 1.3 GB. The simulator could not see it, since a start takes no time there.

A start needs two things from the log. The ledgers, promises and unapplied entries are small, and are all that a vote needs. The index says where each
record is, and is as large as the state.

## Options
| option (reasoned) | read before the first vote | |
| --- | --- | --- |
| read on several threads | all | still grows with the state, and the disk is the limit |
| save the index with the ledgers | the index, an entry for each record | grows with the number of records, and so does every save |
| end each segment with a summary, as a log-structured file system does | the same, in pieces | cheap to write, but it is a second format, and nothing would check the records any more |
| start empty, and pull the ledger | nothing | every restart would be a lost disk, and a loss of all power would be fatal |
| **replay from the newest saved ledgers, and read the rest in the background** | about 50 MB | for a while a replica does not know which records it has |

We took the last, because nearly all of it existed. The cleaner already saved the ledgers so that recovery could begin at any segment, and a replica
could already vote while it lacked records. A *restart point* is a pass of the cleaner that copies and releases nothing. Labels name it as they name the floor.

It is set after eight segments, or after four times the size of the ledgers if that is more. A log with little that is live is cleaned before it grows so long, and never gets one.

## The readback
It is the old recovery, run later: the same code replays the whole log into stores of its own, half a megabyte in a turn. At the end each live store takes
that index, and adds what it has logged since. So the argument for which copy of a record counts is unchanged. We had first meant to ask the ledger about each
record instead, newest segment first. But a copied record bears no term, and after a last resort an earlier replica's record may have the same name.

Meanwhile whatever is not indexed is a gap, so no replica counts as holding it. Three things must wait, because they would take such a gap for real:

| what waits | or else |
| --- | --- |
| the cleaner | records that it does not know of pass for garbage |
| the last resort | it gives up records that are on the disk |
| backfill | it copies gigabytes that are there already |

## A host that keeps stopping
We had missed that the cleaner's wait can feed itself. In seed 95016408 a host stopped 713 times, and its later runs never reached the end of a readback. So nothing was
cleaned, the log grew to some 800 segments, nearly all garbage, and each readback was longer than the last.
Seed 91004302 had shown the same before. We blamed the simulated disk and made it quicker, which [an independent check](audit-runs.md#tests-that-others-had-changed) undid.

| option (reasoned) | |
| --- | --- |
| set no restart point until the cleaner has caught up, and read everything once the restart point saves little | a second restart soon after the first would then replay all that a busy host has written in between |
| read back and remove several segments at once | it ends the backlog sooner, but the log still grows without bound |
| **a start reads the whole log if that is twice as long as the cleaner would let it be** | four times what the ledgers name, and 64 segments. It needs no new state |

That start takes a time which grows with the log. Besides such a loop, it can follow a crash in the moments after most of a host's records were given up, before the cleaner has released them.

## Damage in an old segment
The second option has since [replaced](bugs/rot-on-every-disk.md) the third.

It used to be found before the daemon listened. Now the daemon has voted by then, which is sound: its ledgers and entries were read and checked, and a disk may be lost at any time.

| option (reasoned) | |
| --- | --- |
| only stop | the next start skips the same segment, and stops again, for ever |
| go on, and fetch the lost records as gaps | the cheapest repair. But a replay with a hole in it can take a dropped entry for a committed one, and the cleaner would destroy what is left of the only copy |
| **mark the log as given up, and stop** | one more start, and then all is as before: the files are kept, and the host rebuilds |

A host without guardians sets no restart points. Nobody's majority waits for it, and it should refuse a damaged log before it serves anything.

## Measured
`AMALGAM_MEGABYTES=2400 cargo test --test daemon long_log -- --ignored --nocapture`: eight real hosts on one busy machine, one run each, of a development
build. The times are from the start of the guardian's daemon. Its files were dropped from the page cache, but this is a virtual machine, whose host may cache them too.

| | its log | the decision | it has caught up |
| --- | --- | --- | --- |
| before | 4.5 GB | 2.5 s | 2.5 s |
| after | 4.6 GB | 0.34 s | 4.1 s |

A guardian with nothing to read takes [0.29 s](backfill.md#measured).

## What is left
- A start still reads 36 bytes from each file of 4 MiB, since only its label says which segment a file holds. That is 1,150 small reads in the run above. On a disk
  that needs a millisecond for each, 5 s would be used up at about 15 GB, unless `segment_bytes` is raised.
- The host's own servers wait for the readback, if any of their records is older than the restart point. They must read those records anyway.
- Labels have a new version, which an older daemon refuses.

## How it is checked
`what_a_guardian_reads_before_it_helps_to_decide_does_not_grow_with_its_log` counts bytes, with logs of 50 and 250 segments. The simulator and the fuzzers set a
restart point after every segment, and the simulator's slow fetches now slow the readback too, so a straggler must decide without it. Of 2,000 seeds, 1,441 have a
readback, and in 133 a daemon stops for damage. A bit is flipped at every offset below a restart point, and once under a real daemon. [Seven planted bugs](planted-bugs.md#restart-points) are caught.

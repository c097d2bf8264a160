# Can a force be one write again?

No. The mirror stays.

## The problem
Since [the mirror](bugs/last-page-of-three-logs.md), each force is two durable writes, to two files. Earlier runs showed that this makes a force 1.4 to 1.8 times as long, and that a shared disk carries a third fewer.
We looked for a form with one write that passes the same tests (`crates/log/src/tests/mirror.rs`). They take the last page, remove the last file or cut it short, right after a force has counted, and expect every frame back.

## Why one write cannot pass
Suppose that a force changes only one file. Without that file, the disk is the same as if the force had never happened. So no start can get the frames back, or even tell that it lacks any.
The forms below were ruled out by that argument, and not built into the log.

| form | a lost page | a removed file | a file cut short |
| --- | --- | --- | --- |
| two copies in one write | outlives it | loses the force | loses it |
| the same, and a hard link to the file | outlives it | outlives it | loses it |
| the same, and a mirror that follows later | outlives it | loses the latest forces | loses them |
| a mirror on the primary alone | its guardians count as lost disks, so the group can stall | the same | the same |

## What each form costs
`scripts/forces.c` forces 700 bytes in whole pages through io_uring, on ext4 over a virtual disk with one queue. The machine was busy with other work, at a load of about 40 on 32 cores.
Our first runs gave each form half a second in turn. They were useless: one form's median ranged from 0.6 to 43 ms. So `forces DIRECTORY all LOGS PACE_US 7.5` now changes the form every 25 ms. Each cell has three runs.

| form | 1 log, 1,000 a second: p50, µs | 8 logs, 900 a second each: p50, µs | 40 logs, 400 a second each: p50, µs | 40 logs, flat out: thousands a second |
| --- | --- | --- | --- | --- |
| `page`: one copy | 238, 221, 255 | 266, 167, 258 | 1,003, 1,100, 613 | 33, 35, 35 |
| `twice`: two copies in one write | 245, 214, 250 | 268, 168, 271 | 1,012, 1,065, 623 | 33, 36, 34 |
| **`mirror`**: two durable writes | 274, 268, 267 | 383, 241, 358 | 2,666, 3,000, 2,107 | 18, 19, 18 |
| `paired`: the same in one system call | 266, 259, 260 | 383, 233, 347 | 2,897, 3,119, 2,586 | 17, 19, 17 |
| `two-syncs`: two plain writes, then a sync of each | 413, 367, 409 | 486, 324, 376 | 1,389, 1,493, 794 | 31, 34, 27 |
| `one-flush`: two plain writes, then one sync | 344, 285, 321 | 400, 246, 299 | 1,119, 1,179, 669 | 33, 37, 28 |

With one form for a whole run, at a quieter moment, the gap was smaller. These are single runs with 40 logs. CPU is the process's own, which includes io_uring's workers, but not the kernel's threads that finish a durable write.

| form | flat out: thousands a second | 400 a second each: p50, µs | its CPU for a force, µs |
| --- | --- | --- | --- |
| `page` | 57 | 475 | 35 |
| **`mirror`** | 30 | 1,040 | 43 |
| `two-syncs` | 37 | 981 | 137 |
| `one-flush` | 36 | 805 | 81 |

## The choice
- **A host with a disk of its own pays 12 to 54 µs a force for the mirror.** That is far less than a round trip, and no sound form is much quicker there.
- **Forty logs on one disk get half as many forces.** That is worse than the third that we had believed. It is the shape of our benchmark on one machine, and not of a deployment.
- `paired` gains 3% on an idle disk, and loses up to a fifth on a crowded one. We had guessed that it would help most there. It was built into the daemon and taken out again.
- `two-syncs` is as safe as the mirror. It carries 1.2 to 1.8 times as many forces on a crowded disk, but adds 100 to 140 µs to each force on an idle one, and wakes two workers. Why it gains was not found out. The kernel finishes durable direct writes on the core that takes the disk's interrupts, which may be the limit.
  It is the form to try if many hosts must share a disk. [A patch](mirror-cost-two-syncs.patch) builds it into the daemon, and passes the tests of disks and faults. With whole commits it was [much worse](commit-roofline.md#the-core-that-finishes-the-writes).
- `one-flush` counts on one file's sync to flush the other's data too. No file system promises that, and a copy-on-write one does not do it.

# What a commit costs on a real machine

**A fifth of a host's load came from the build that we measure with, and the rest is flat.** On 56 machines a plain `cargo build --release` needs 41% of its loop, where the build without LTO needs 51%.
Eight changes to the code gain 1% more on the main job, and 6% on a Rust store. No further lever reached 3%. So the goal of 30% is missed: that takes fewer packets.

## The problem
With the defaults a host needed about half of its loop at 150 transactions a second, and a slow machine could not keep up. [The fixes after 0.4.0](cost-of-the-fixes-after-0.4.0.md) also seemed to have cost a store 21%, and a hot key half of its p99.

These are shares of a daemon's samples. The first column is of 56 machines with three cores each. The others are of twelve hosts on four cores of a crowded machine, where stacks could be recorded.

| | real, no LTO | here, no LTO | here, thin LTO, saturated |
| --- | --- | --- | --- |
| the kernel | 42% | 28% | 23% |
| the allocator | 6 | 6 | 8 |
| `memcpy` | 3 | 3 | 6 |
| any one function of ours | under 0.5 | under 0.5 | 1 |
| applying entries on six replicas, with what that calls | | 6 | 16 |
| decoding and encoding messages, likewise | | 7 | 9 |
| looking for work in each turn, likewise | | 14 | 4 |

Outside the daemon, the tunnel between those machines takes nearly twice what the loop does, and the kernel's disk threads about a fifth of a core.

## The build
We time changes with `CARGO_PROFILE_RELEASE_LTO=off`, since that builds in a third of the time. It also turns off inlining between the units of one crate, so even `VecDeque::iter` and `Mutex::lock` are calls.

| the same commit | no LTO | the release profile |
| --- | --- | --- |
| 56 machines, cool keys, two rounds: the median loop | 51%, 50% | **41%, 42%** |
| p99, ms | 221, 222 | 138, 175 |
| commits per core-second, tunnel included | 97, 100 | 104, 109 |
| side by side on four cores: the daemons' µs for a transaction | 5,004 | 3,862 |
| the services' | 672 | 242 |

**So compare builds with LTO, and never count instructions without it.** Between two such builds the count of a function that had not changed moved by 12%.

## What was built
Instructions are for one transaction in `amalgam sim-load --hosts 24 --services 30 --rate 3600 --seconds 1 --hottest-rate 5`, by callgrind and without LTO. The core takes 1,580,000 in all, and that sum did not fall: the second build inlined less.

| change | instructions of the functions that it touches |
| --- | --- |
| A branch's ties are listed only when the index is asked | 23,200 to 1,900. A host in a jam asks all the time, and gains nothing |
| An open transaction's records lie inside its entry in the ledger | 39,500 to 27,200 |
| Records move into the ledger, and parts are released in one pass | 40,600 to 28,600 |
| Watermarks and news are found by the host's number | 22,600 to 16,200. At 400 hosts their trees had been 4% of the simulator's time, and the first form of this took 3% |
| Counters go by the addresses of their names | 6,400 to 5,700 |
| A server's records are found by a keyed hash of its name | 14,300 to 14,900 in the index. It is meant to save misses of the cache, which was not shown |
| A ballot stops at the first exception too many | none there. The lists had been 2% of the daemons' time under the store's benchmark |
| A server orders a transaction's calls only once there are two | not counted. The order had been 2 to 3% of the time of that benchmark's store and clients |

Together, on 32 idle cores with thin LTO. Old and new ran at the same moment, and a cell lists every run.

| | before | after |
| --- | --- | --- |
| 8 hosts of 30, 600 a second, cool keys: the daemons' µs | 4,511, 4,441, 4,387, 4,408, 4,297, 4,322 | 4,438, 4,434, 4,317, 4,339, 4,293, 4,291: −1% |
| 8 hosts of 12, 4,000 a second: the same | 1,512, 1,535, 1,571 | 1,523, 1,526, 1,582, in 2 to 8% more writes |
| its p99, ms | 47, 39, 34 | 38, 37, 30 |
| one hot key, 10,000 a second: p99, ms | 106, 53, 33 | 43, 97, 29 |
| a Rust store, commits a second: the median of each run | 27,256, 26,853, 29,554 | 27,271, 29,150, 31,375: +6% |

### Against 0.4.0
Four alternating runs with thin LTO. The main job ran side by side, eight times.

| | 0.4.0 | now |
| --- | --- | --- |
| a Rust store: the lowest, median and highest of twelve samples | 26,063; 31,200; 38,231 | 26,663; 31,200; 35,798 |
| one hot key, 10,000 a second: p99, ms | 15, 18, 28, 28 | 23, 19, 16, 30 |
| `--hosts 8 --rate 3000`: the daemons' µs | 2,161 to 2,215 | 2,206 to 2,234: +1.5% |
| its p50, ms | 7.4 to 8.1 | 7.7 to 8.6: **+4%** |
| its p99, ms | 17.0 to 19.6 | 17.2 to 21.4: **+6%** |

The store and the hot key are level again. Our changes explain a part of that, and the rest of their loss was probably the build's. **The main job's last few percent were not traced.** The simulator gives 0.4.0 and its fixes the same messages and the same p50.

The three fsyncs of labels in each 250 ms stay. They are 12 of a real host's 800 durable writes a second, and their thread, which also makes segments, takes 1% of a core.

## What lost
Runs on real machines differ by more than these levers gain. So one daemon switched between them at random every 40 ms, and counted its loop's CPU and its inputs under each. [The patch](cpu-on-real-machines-trials.patch) has that, and the levers.

| the loop's CPU for an input | 56 machines | eight hosts here | why not |
| --- | --- | --- | --- |
| guardians apply 24 entries at a time | −4.5% | −3.9% | About half of that is work which the next phase did (reasoned). A saturated host applies in bulk anyway |
| free lists in front of mimalloc | −2.5% | −2.3%, and −1.8% at saturation | An unsafe allocator of our own |
| io_uring's workers submit the forces | −2.3% | −4.5% | It only moves the work, and adds a wake-up to each force |
| no marker | −1.3% | −1.1% | Unsafe, and only a bound. A kill could tear a mapped one |
| no flush after a turn that only took lazy entries or guardians' words | −0.2% | −1.7% | |
| that, and none of the daemon's chores | −0.5% | −1.0% | |
| prefetch the host's state as a turn begins | +0.5% | +0.8% | |
| both copies of a force in one submission | +1.2% | −0.4% | |

`opt-level = "s"` cost the daemons 18% more, and the services 35%.

## What we guessed wrong
- **That SipHash slowed the store.** No hash is among its 25 dearest functions, and in its benchmark the daemons take twice the CPU of the store and its clients.
- **That cold code wants to be small.** It wants to be inlined.
- **That the 14% which looks for work could be skipped.** Skipping whole flushes gained next to nothing. Perhaps the turn after them finds that code all the colder.
- **That something grows with the fleet.** At 400 simulated hosts only the two tables above do, and the ledgers' save in each second, with 2%.

## What stands in the way
A transaction takes about 46 packets, 10 local exchanges and 5 durable writes. By the figures above, the kernel's work for those is about half of the loop with LTO. The tunnel comes on top.
Of our own half, the largest piece is that six replicas decode and apply every record. A reader of our own in place of prost's could save a saturated host 3 to 5% (reasoned), as a second statement of the log's format.
[The guided build](guided-build.md) gives 13% more commits per core-second, which is more than all of this.

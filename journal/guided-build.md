# The guided build, the allocator and huge pages

## The problem
A daemon's profile is flat, and all of it runs cold, at about a quarter of an instruction a cycle: each turn is short, and the core has slept since the last.
So what helps is whatever makes the code and its memory smaller in the caches. In trials on 0.3.0, with twelve hosts on eight busy cores, three levers of that kind each cut the daemons' CPU:

| lever | daemons | services |
| --- | --- | --- |
| a profile-guided build | −18% | −18% |
| free lists in front of mimalloc, which hand out the block that was freed last | −5% | −10% |
| the code in huge pages | −4%, from +1 to −6 | −10% |

## The guided build
`scripts/release` builds with counters, runs five small clusters, and builds again. [In the benchmarks](../docs/benchmarks.md) it gives 13% more commits per core-second at 40 hosts, and 20% with the word on rollbacks. It took 21 minutes on 32 cores, beside two other builds.

- **No profile is checked in.** Its names hold the crates' hashes, so it would go stale without a sign.
- **The processes are killed,** and a killed process writes no profile. We could have taught every service and the local cluster to exit. LLVM's continuous mode keeps the counters in a mapped file instead, and needs no code. It gives up the profile of indirect calls, which must be turned off by name: otherwise every file counts as truncated.
- **Both builds have the same settings.** Cargo hashes the profile and the features into every symbol, so a quicker first build would match nothing. For the same reason the package no longer leaves out the lab's feature.
- **The training is not what we publish:** ten hosts of seven services, with bursts, chains, counters, large values and a kill.

## The allocator
The free lists were 80 lines of unsafe code. jemalloc's thread cache works in the same way, so we tried it in their place, with the C library's and with mimalloc 2.

One binary got each allocator by `LD_PRELOAD`. Five clusters of 8 hosts ran at the same moment on 32 otherwise idle cores, at 600 a second with `--hottest-rate 5`. These are three runs, in which 3 to 6% of the CPU was withheld.

| | daemons, µs a transaction | services | a daemon's own memory, MB |
| --- | --- | --- | --- |
| **mimalloc 3** | 5,037, 5,135, 5,114 | 665, 692, 679 | 9.1 to 10.3 |
| the C library's | 5,052, 5,154, 5,070 | 634, 662, 646 | 4.3 to 4.5 |
| jemalloc | 4,965, 5,062, 5,003 | 655, 678, 665 | 5.6 to 5.7 |
| mimalloc, and huge pages | 5,005, 5,202, 5,068 | 674, 697, 682 | |
| jemalloc, and huge pages | 4,948, 5,092, 4,996 | 664, 691, 671 | |

Linked in, at 8 hosts and 8,000 a second on 16 cores, the one run with no CPU withheld had these p50s: mimalloc 3, 16.6 ms; mimalloc 2, 16.3; the C library's, 18.5; jemalloc, 14.6; jemalloc with huge pages, 14.7.

**mimalloc stays.** jemalloc saves under 2% of the CPU, and would make every user's first build run `configure` and `make`.

## Huge pages
The trial aligned the code to 2 MiB by a linker flag, and called `madvise` with `MADV_COLLAPSE` at the start. `/proc` showed that 18 MB of each daemon were then in huge pages. It gained nothing in either table, so it was not kept.

## What we guessed wrong
- **That the first trials' gains would carry over.** Only the guided build was left to build. We do not know why: those trials had other machines, and a binary without the alignment to compare with.
- **That commits per core-second compare builds at any load.** Near saturation a slower build has longer turns, which carry more, so it shows more. Our first seven-way comparison said nothing for that reason, and because up to 27% of the CPU was withheld.
- **That the services had a hot spot.** Their profile is as flat as the daemons': 5% copying, 10% allocation, and no function of ours above 2%. They take a ninth of all CPU, so the tenth of that which the bookkeeping of parallel calls costs was left alone.

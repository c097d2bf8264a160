# What the fixes after 0.4.0 cost

> **Partly superseded.** With LTO, and after [some savings](cpu-on-real-machines.md#against-040), the Rust store and the hot key are level with 0.4.0.

We timed 0.4.0 (`ba30739e`) and `5cbda4a9` in alternating runs. **The main job needs at most 5% more CPU. Stores, Python and the PostgreSQL adapter carry 20 to 40% less, and a hot key's p99 is higher.**
One line [wins back](#one-cause-is-shown) much of the adapter's loss. No commit after `5cbda4a9` was timed.

Cells list every run in order, and times are in ms. A change compares the medians.

## The main job
These are options of `amalgam bench`. The checker passed every run, and every transaction committed.

| | | 0.4.0 | `5cbda4a9` | change |
| --- | --- | --- | --- | --- |
| `--hosts 40 --services 30 --rate 3000 --seconds 6` | p50 | 9.8, 9.8, 12 | 40, 12, 11 | disturbed |
| | p99 | 30, 27, 37 | 2,190, 40, 30 | disturbed |
| | commits per core-second | 148, 147, 146 | 141, 143, 145 | -3% |
| | core-seconds that the hypervisor withheld | 0.2, 1.1, 12 | 42, 7.8, 2.5 | |
| the same with `--seconds 5` | p50 | 11, 25, 15, 24 | 10, 12, 13, 10 | disturbed |
| | p99 | 32, 729, 74, 460 | 30, 34, 45, 26 | disturbed |
| | commits per core-second | 143, 150, 153, 153 | 147, 146, 148, 146 | -3% |
| | core-seconds withheld | 5.3, 29, 19, 31 | 0.5, 6.0, 9.9, 2.2 | |
| `--hosts 8 --rate 3000 --seconds 6` | p50 | 7.5, 8.1, 9.2 | 9.6, 9.1, 9.1 | **+12%** |
| | p99 | 19, 20, 22 | 28, 23, 23 | **+13%** |
| | commits per core-second | 316, 312, 307 | 296, 303, 295 | -5% |
| `--hosts 8 --rate 6000 --seconds 4` | p50 | 17, 17, 18, 22 | 16, 21, 20, 17 | +5% |
| | p99 | 65, 56, 71, 186 | 59, 138, 95, 66 | +18%, within the noise |
| | commits per core-second | 464, 465, 475, 461 | 468, 460, 454, 468 | 0% |

With 40 hosts, latency follows the withheld CPU, whichever build runs. With under 3 core-seconds withheld, p99 was 27 to 30 for 0.4.0, and 26 to 30 for the new code.

## One hot key
`amalgam bench --hosts 6 --one-hot-key --plans --early-locks --seconds 4 --rate N`

| a second | | 0.4.0 | `5cbda4a9` | change |
| --- | --- | --- | --- | --- |
| 5,000 | p50 | 6.7, 6.2, 7.3 | 7.2, 7.9, 7.1 | +8% |
| | p99 | 11, 10, 14 | 13, 13, 12 | +21%, within the noise |
| | commits per core-second | 758, 719, 722 | 736, 712, 730 | +1% |
| 10,000 | p50 | 14, 13, 10, 17 | 16, 16, 28, 12 | +21%, within the noise |
| | p99 | 27, 33, 29, 34 | 36, 36, 89, 58 | **+52%** |
| | commits per core-second | 1,258, 1,242, 1,156, 1,222 | 1,274, 1,240, 1,413, 1,194 | +2% |
| 14,000 | p99 | 1,165, 75, never | 3,956, never, never | **worse in each pair** |
| | never committed | 0, 0, 21,517 | 0, 38,839, 30,698 | |

14,000 a second is at the limit of both builds on this machine. The checker passed every run.

## PostgreSQL
`cargo bench --bench postgres -- update read`, with 16 clients. Cells are transactions a second.

| | 0.4.0 | `5cbda4a9` | change |
| --- | --- | --- | --- |
| update: plain PostgreSQL, which shows the noise | 8,918, 9,568, 9,088 | 8,966, 7,992, 9,022 | -1% |
| update: behind a server that adds nothing | 2,220, 2,335, 2,261 | 2,142, 1,900, 2,112 | -7% |
| update: the adapter | 1,750, 1,765, 1,700 | 1,266, 1,120, 1,324 | **-28%** |
| update: the proxy | 1,477, 1,575, 1,564 | 1,456, 1,375, 1,396 | **-11%** |
| read: plain PostgreSQL | 23,555, 20,938, 19,144 | 20,234, 17,746, 20,788 | -3% |
| read: behind a server that adds nothing | 3,808, 3,820, 3,982 | 3,416, 3,240, 3,312 | **-13%** |
| read: the adapter | 2,814, 2,683, 2,754 | 1,776, 1,564, 1,696 | **-38%** |
| read: the proxy | 2,172, 2,370, 2,204 | 2,028, 1,911, 2,067 | -8% |
| a call to the adapter with no SQL | 3,648, 3,696, 3,370 | 2,264, 1,784, 2,392 | **-38%** |

### One cause is shown
A call with no SQL lost as much as a read, so the new checks of SQL were the wrong guess. `Waits::guard` wraps each handler's future, even where it guards nothing, and we suspected that this multiplies the size of a large one.
So four more rounds of `-- read` had a third build, with `Box::pin(reply())` as the last argument of `waits.guard` in `crates/sdk/src/server/driver.rs`. It always ran last.

| | 0.4.0 | `5cbda4a9` | with the box |
| --- | --- | --- | --- |
| a call with no SQL | 4,192, 3,576, 2,928, 3,736 | 2,824, 2,496, 2,152, 2,520: **-31%** | 3,912, 3,680, 3,624, 4,016: +4% |
| read: the adapter | 3,048, 2,476, 2,366, 2,761 | 1,966, 2,364, 1,896, 2,016: **-24%** | 2,441, 2,322, 2,492, 3,107: -6% |
| read: the proxy | 2,386, 2,242, 2,346, 2,240 | 1,886, 1,699, 1,722, 2,077: **-21%** | 1,733, 1,798, 1,912, 2,124: **-19%** |
| read: behind a server that adds nothing | 3,858, 3,566, 3,592, 3,251 | 3,294, 3,752, 3,154, 3,452: -6% | 3,382, 3,466, 3,462, 4,045: -3% |
| PostgreSQL's CPU for a read through the proxy, in µs | 348, 381, 356, 371 | 498, 559, 552, 467: **+44%** | 565, 542, 528, 424: **+47%** |

## Stores and Python
The first three rows are of `PYTHON=... cargo bench --bench store`, with 256 Rust clients. Each of three runs has three samples, and cells give the lowest, the median and the highest of the nine.
For the last two, a Python owner on host 0 of four added 1 to uneven keys of a Python store on host 1, for 3 s. Every sum was right.

| commits a second | 0.4.0 | `5cbda4a9` | change |
| --- | --- | --- | --- |
| a Rust store | 22,167; 24,087; 26,759 | 16,686; 18,920; 22,697 | **-21%** |
| a Python store | 6,750; 8,532; 12,495 | 5,197; 5,995; 7,252 | **-30%** |
| a Python server that calls a Rust store | 3,564; 4,230; 5,016 | 2,179; 3,100; 3,522 | **-27%** |
| one blocking Python owner | 298, 292, 290 | 298, 273, 254 | -7% |
| 64 tasks on one `AsyncHost` | 2,608, 2,614, 2,448 | 2,296, 1,972, 1,706 | **-24%** |

A store's memory for each entry and its scans are unchanged. Opening a million keys again took 470, 302 and 384 ms, against 494, 224 and 562 now. A commit of 100 MiB took 1.8 to 2.1 s, against 2.0 to 2.3.

## Likely causes of the rest
These come from reading alone.

- **PostgreSQL's CPU.** Each transaction ends by asking for the file of the table of commits. That was one function call, and is now a subquery on `pg_index` (`file_query` in `connection.rs`).
- **Python.** Each handler enters a `Scope`, and each owner and handler checks its flows for unfinished helpers. Each call does more bookkeeping too.
- **The Rust store and the hot key.** The lock table now has SipHash and an ordered map of grants, and the daemon keeps an index of branches. Both run on one thread, so they can lower a host's limit while the cluster's CPU hardly changes.

## Machine and method
Two virtual machines with 32 cores (AMD EPYC) and 128 GiB each ran nothing else. One made the rows with three runs (seeds 13001 to 13003), and the other those with four (13011 to 13014). 0.4.0 went first in each pair, and no run was left out.
The builds were `cargo build --release`, with `CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 CARGO_PROFILE_RELEASE_DEBUG=0`. So these figures cannot be compared with [the manual's](../docs/benchmarks.md).

**Not timed:** the release's guided build, the main job at its full 6,000 a second, several machines, faults and failover, slow disks, on which the extra fsyncs of labels may show, Java, the gateway, Django, SQLAlchemy, SQL without keys, and any fix by itself.

The box was then added to the code.

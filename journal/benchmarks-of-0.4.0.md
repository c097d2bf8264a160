# The benchmarks of 0.4.0

[The manual](../docs/benchmarks.md) has the main figures and the method. These are the other runs of the same three rounds, with seeds 11001 to 11003. Times are in ms.
**0.4.0 is a little cheaper than 0.3.0, and five times quicker on an uneven network. Its highest rate is the same, and most goals against `7223469` are missed.**

In each round, the builds of a row ran one after another, in an order that turned with the round. 0.3.0 is `d0674b66`. Each old build has its own release profile, which for the first version, `15b23f77`, means thin LTO. Only 0.4.0 had a guided build.

## Forty hosts
`amalgam bench --hosts 40 --services 30 --rate 6000 --seconds 4`

| | p50 | p99 | commits per core-second | CPU withheld, % |
| --- | --- | --- | --- | --- |
| guided | 25, 17, 16 | 994, 746, 99 | 202, 246, 245 | 0, 3, 2 |
| with `machines_are_never_rolled_back` | 13, 9.8, 9.4 | 51, 51, 27 | 284, 384, 344 | 0, 2, 1 |
| with `packet_interval_us=2000` | 18, 51, 20 | 72, 2,246, 122 | 266, 233, 259 | 0, 9, 1 |
| with `--plans` | 11, 37, 11 | 38, 2,118, 36 | 268, 265, 268 | 0, 8, 1 |
| plain | 51, 18, 18 | 3,240, 221, 107 | 167, 229, 227 | 0, 0, 1 |
| plain, with `machines_are_never_rolled_back` | 13, 12, 10 | 44, 873, 29 | 255, 312, 308 | 0, 6, 0 |
| 0.3.0 | 38, 555, 16 | 4,252, 8,480, 77 | 176, 147, 230 | 0, 18, 1 |
| `7223469` | 3.8, 3.9, 3.5 | 8.0, 33, 6.9 | 414, 470, 460 | 0, 5, 0 |
| `15b23f77` | -, -, 12 | -, -, 40 | -, -, 253 | 0, 5, 0 |

Two runs of `15b23f77` had not ended after 45 s, and we stopped them unchecked. So we did with five of its runs at 10,000 to 14,000 a second, after 20 s. Every run that ended passed the checker.

The defaults did worse than [the 34 and 36 ms of an earlier build](benchmarks-before-0.4.0.md#the-main-job), on another machine of the same kind. So did 0.3.0, which had 44 to 46 ms, and `7223469` made a tenth fewer commits per core-second.
So this machine seems slower, and the defaults need 24 to 30 of its 32 cores.

To see whether 0.4.0 has lost something since, we then alternated plain builds of `e5233c8f` and of the final code, with seeds 12002 to 12008. **p99 and CPU are the same, but p99.9 was higher in all six calm pairs.** We have not looked for the cause.

| | six runs with under 1% withheld: p99 | their p99.9 | commits per core-second | segments | the seventh: p99; withheld |
| --- | --- | --- | --- | --- | --- |
| `e5233c8f` | 62, 53, 54, 58, 47, 35 | 113, 92, 95, 94, 98, 59 | 237 to 241 | 65 to 66 | 921; 3% |
| final | 63, 58, 69, 54, 40, 29 | 169, 144, 237, 142, 106, 62 | 236 to 240 | 55 to 57 | 3,200; 6% |

So at this rate, a few percent of withheld CPU still jam the defaults.

With `--fault kill@2s+1s:3`, the guided defaults had a p99 of 661, 1,003 and 995, and everything committed. Bystanders had 32, 66 and 47 in their worst second.

## The highest rate
Each search began at a guess, and went up or down a ladder until the p99 crossed 50 ms. Runs last 3 s. Cells have the highest rate that held, in thousands, and its p99.

| 8 hosts | first round | second | third |
| --- | --- | --- | --- |
| **on 16 cores:** guided | 12: 26 | 8: 24 | 8: 29 |
| with `machines_are_never_rolled_back` | 14: 25 | 14: 35 | 12: 14 |
| plain | 8: 30 | 8: 21 | 8: 33 |
| plain, with that setting | 12: 39 | 10: 24 | 10: 22 |
| 0.3.0 | 12: 41 | 8: 43 | 8: 27 |
| `7223469` | 40, the ladder's end: 32 | 28: 36 | 32: 42 |
| `15b23f77` | 12: 41 | 8: 21 | 10: 35 |
| **on 32 cores, locks in order:** guided | 5: 36 | 6: 49 | 5: 35 |
| with that setting | 10: 28 | 10: 28 | 10: 31 |
| PostgreSQL, one copy | 12: 34 | 10: 24 | 10: 22 |
| PostgreSQL, four copies | 2: 36 | 3: 38 | 2: 30 |
| **on 32 cores, the standard mix as plans** | 10: 40 | 12: 40 | 10: 22 |

PostgreSQL with four copies is near its limit at 3,000. Its three runs of 5 s stayed under 50 ms, and two of three runs of 3 s did not.

Locks in order cost the defaults most, since each call then waits for a proof of its own. At 3,000 a second their p50 was 7.3, 8.7 and 9.1, against 8.5, 7.5 and 10 for PostgreSQL with four copies, and 2.3 to 2.9 with one.
With the standard mix's parallel calls, their p99 was 8.9, 8.3 and 10, and as plans 5.9, 5.7 and 7.2. PostgreSQL cannot play those, so they are no comparison.

## Other workloads
| p99, with the defaults | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| `--rate 2000 --depth 8` | 14, 18, 18 | 17, 29, 26 |
| `--hosts 16 --rate 2400 --fsync-ms 5 --hottest-rate 10` | 21, 25, 24 | 22, 24, 25 |
| `--rate 1000 --payload-bytes 16000`, which is past the capacity | 1,711, 3,493, 3,264 | 2,510, 3,711, 4,263 |
| that row's p50 | 64, **778, 501** | 58, 93, 142 |
| its commits per core-second | 119, **73, 76** | 112, 98, 89 |

So overload with large writes may have become dearer, although its p99 is lower. We have not looked for a cause.

## One hot key
At 10,000 a second p99 was 8.1, 9.5 and 9.5. At 5,000 with a standby it was 6.0, 8.7 and 9.9.
At 28,000, one run committed over 26,000 in each of two seconds, and then fell to 500. The other two [fell to about 500 within a second](bugs/plans-far-past-the-limit-spend-their-tries.md).

The standard mix as plans, at 3,000 a second, had a p99 of 5.3, 6.2 and 6.1 without early locks, and 5.4, 5.8 and 6.6 with them. The goal is no higher, and that is within the noise.

## Each language
One owner on host 0 repeated each kind for 1.5 s. It added 1 to the same 3 or 64 keys, spread over the stores of up to five other hosts. Each snapshot checked that every key held the number of commits.
The clients were built without LTO, Python's used asyncio, and the gateway's sent one request for each transaction. Cells have the lowest and highest median of the three rounds. The manual has the middle one.

| | transaction: 3 calls; 64 | plan | snapshot |
| --- | --- | --- | --- |
| Rust | 3.0 to 3.6; 41 to 45 | 1.6 to 1.9; 2.6 to 3.2 | 5.5 to 6.1; 40 to 48 |
| Python | 4.1 to 5.3; 54 to 85 | 2.0 to 2.5; 3.1 to 4.4 | 7.9 to 9.6; 57 to 72 |
| Java | 3.8 to 5.2; 47 to 57 | 1.8 to 2.2; 3.1 to 3.8 | 6.2 to 9.3; 48 to 62 |
| the gateway | 3.1 to 3.8; 37 to 43 | 2.1 to 2.5; 3.2 to 3.9 | 5.0 to 6.7; 38 to 43 |

A call takes 0.6 to 1 ms in any language, so the way to be quick is to make calls at once. We did not time the PostgreSQL proxy again.

# What a review of 0.4.0 found, and what was decided

The final check of 0.4.0 had reported no loss and no wrong answer. Independent checks then spent about an hour on each part of `ba30739e`, and came back with 104 reproducers. All figures on this page are of that commit, and were measured by those checks.

## The bugs
The commit itself held: about 800,000 recorded commits under 1,800 faults lost nothing. What is built on it did not.

| part | losses | wrong answers | holes | crashes and hangs | late, jams and lesser |
| --- | --- | --- | --- | --- | --- |
| the core, nearly all with early locks | 1 | 5 | | 2 | 6 |
| the SDKs, the gateway, HTTP and the relay | 1 | 17 | | 2 | 4 |
| PostgreSQL, its proxy and Django | 3 | 10 | 4 | 1 | 4 |
| the operator's tools | 1 | 5 | 7 | | 7 |
| many waiters, thin links and sizes | | | | 8 | 1 |
| a newcomer's first day, and what we assume of libraries | | 3 | 2 | 5 | 5 |

Most came from six habits, and each habit had grown by one rule for each earlier bug.

| the habit | what replaces it |
| --- | --- |
| The text of SQL decided what was safe, in several scanners | One lexer. The database stops a reader, and doubt takes the wide lock |
| A joined call counted as a success unless some adapter saw it fail | The callee states its ending, and one function compares that |
| A death or a closed connection scanned every transaction | Indexes |
| Four copiers repeated their requests on fixed timers | One pager |
| Rights were copied, and a missing copy meant "open" | One source for a host's config, which drops no restriction |
| Early locks had exceptions for features that knew nothing of them | A key's lock covers its pieces |

Our own list had hidden some of this. 32 entries had been renamed *bounds*, although twelve had a fix, and over twenty expected failures had been turned into tests that assert the bad result.

## The main job
Cells are p99 in ms. *The word* is `machines_are_never_rolled_back`.

| `amalgam bench` on 32 idle cores, three alternating runs | 0.3.0 | defaults | the word |
| --- | --- | --- | --- |
| 40 hosts at 6,000 a second | 105, 56, 173 | 895, 61, 77 | 26, 26, 29 |
| 12 hosts at 1,800, round trips of 2 to 10 ms | 9,200, 9,030, 9,380 | 1,420, 1,930, 1,650 | 65, 57, 62 |
| 18 hosts at 2,700 with cool keys, one of them starved | 2,410, 1,090, 2,000 | 1,080, 701, 659 | 764, 634, 514 |

The first row made 226 to 229 commits for each second of a core with the defaults, as 0.3.0 did, and 308 to 319 with the word.

**Both failures of the run on 400 machines also show on 56,** with three cores and 150 transactions a second each. A run then takes 25 s.

| on 56 machines | defaults, cool keys | defaults, standard mix | the word, cool keys | the word, standard mix |
| --- | --- | --- | --- | --- |
| share that committed | all | 83%, 72% | all | 99.6%, 99.1% |
| aborted tries for each commit | 0 | 2.3, 3.0 | 0 | 1.0, 1.1 |
| the detector's messages for each commit | 0.12 | 7.0, 6.9 | 0.02 | 2.5, 2.8 |
| p99 of those with only cool keys | 223 | 10,195, 16,808 | 78 | 649, 1,299 |

The guess, still untested, is that refused tries and searches slow every call, so that holds grow and more keys pass their limit.

With cool keys, one slow machine sets the p99. The bare pattern of messages had 40 to 125. The defaults had 244 as the machines came, 220 to 439 beside two that lost 65% of their CPU, and 184 to 3,531 beside one that lost 75%. The word had 81, 101 to 199, and 116 to 2,849.
`packet_interval_us=2000` took 42 segments to 23 and gave 9 to 18% more commits for the CPU, but its gain in p99 was not shown.

## A starved host
On one machine, a host that is past its capacity gave a p99 of 8 to 11 s, and 4 s for transactions that never touched it. Its guardians took over after their 120 ms, since a long turn writes only at its end, and it then needed 0.3 to 7 s to open again.

| lever, on one machine | p99 of all, in s | of bystanders |
| --- | --- | --- |
| none | 5.3 | 1.3 |
| a late host says so, and is spared work | 1.9, 3.4 | 1.1, 1.9 |
| it admits only older transactions | 2.1, 4.2 | 0.6, 1.4 |
| those two, with calls that name their callee's term and a quicker reopening | 1.0 | 0.43 |
| more patience for everybody | 4.4, 2.9 | 3.3, 1.6 |
| control traffic first | 8.8, 10 | 7.0, 9.1 |
| the callee refuses calls | 9.0, 6.2 | 4.0, 1.1 |
| the word | 0.7, 0.9 | 0.3, 0.2 |

**The four levers that won here lost on 56 machines.** Their cutoff doubled p99 while hosts could still keep up, although they cut the worst waits when one could not. So a change for speed is judged on real machines.

## A handler's mix
In a model of a rolled-back machine, 2,316 of 50,000 runs showed a handler half of a transaction. A proof before every call and reply left 8, and added 38 to 54% to p50. Stamps, by which a host tells whether its proved log covers what a call has seen, left none in a million, and added about 1%.

## Decided
1. The defaults keep every promise, also about rolled-back machines. No proof is spare.
2. A fix for a loss or a wrong answer is kept whatever it costs.
3. The standard mix stays. Its hottest key is wanted every 20 ms and a transaction takes 30, so that key may never keep up, but no other may suffer.
4. Stores still wait for a dead group after a power loss, since forced votes would deepen the jam. That is [an open bug](bugs/one-dead-group-closes-all-stores.md).
5. Java keeps its own adapter for PostgreSQL, and shares the lexer.
6. Not to be built: handing a decision over, fewer witnesses, leases, patience for everybody, control traffic first, refusals by a slow callee, spinning, and sockets on io_uring.

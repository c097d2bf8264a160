# Speed on 56 machines

## The questions
One machine cannot show the jam of the standard mix or the tail of a slow host: its hosts share cores, and its packets are cheap. 56 machines show both, at a seventh of the cost of 400.

1. Where does the time go today, and what does a profile of a real machine show?
2. Is the work that commits nothing the cause of the jam? We take each part away.
3. What does each change gain by itself, against the same build without it?

## The answers
**Beside slow machines, p99 fell from seconds to under 300 ms. The standard mix has half the aborted tries, and its cool keys are no longer held up.** The hot keys themselves still wait for seconds.
The refused tries were a cause of the jam, and the detector was not. Each change by itself is in its own entry:

| change | by itself, on these machines | |
| --- | --- | --- |
| [lines give way](giving-way.md) | aborted tries a commit: 1.8 to 0.7 | kept |
| [less work for a slow host](slow-hosts.md) | p99 beside two slow machines: 5 to 10 s, to about 0.5 | kept |
| [pacing while a loop waits for cores](busy-links.md) | 40 segments to 29, and 7% more commits for each core-second. No gain on the mix | kept |
| [calls name terms](calls-name-terms.md) | no gain here. It is for wide fleets | kept |
| [less work in the code](cpu-on-real-machines.md) | 1% on one machine | kept |
| [a grace before searches](searching-less.md) | a third of the detector's messages, and no more commits | taken back |
| [a thread for the sockets](busy-links.md) | nothing | lost |
| the daemon at nice -10; with a time slice of 0.3 ms; under the batch policy | p99 beside two slow machines: 5.6, 5.6 and 10.3 s, against 10.5. One run each, and within the noise | not pursued |

## Before and after
Old is `40d2d6b2`, and new is `1803b919`, both of `cargo build --release`. They took turns for three rounds, with seeds 25001 to 25009. Every history passed the checker, and everything committed.
**The new build still had the grace before searches,** and paced the links of idle loops too. The final code was not run on 56 machines.

```sh
scripts/series INDEX MACHINES DIR --hosts-each 1 --leave-out 0 --seconds 10 --warm-up 3 --bare-seconds 5 --drain 10 --rounds 3 --bench='--retries 100' bare 'old: ...' 'new: ...'
```

Each machine has three cores and one host of 30 services, at 8,400 a second in all. The hypervisor withheld 4 to 11% of the CPU, and 26 to 64% on the worst machine. *The word* is `machines_are_never_rolled_back`.
A slow machine also runs a real-time process on each core, which spins in slices of about 5 ms. *Bystanders* touch none of the three machines that lost most. Times are in ms.

| | old | new | goal |
| --- | --- | --- | --- |
| the bare pattern: p99 | 38, 17, 26 | | |
| cool keys: p50 | 19, 20, 20 | 19, 20, 22 | |
| p99 | 71, 68, 78 | 49, 49, 69 | |
| segments; commits for each core-second | 48; 104 | 31; 118 | |
| with the word: p99 | | 29, 33, 38 | |
| the standard mix: aborted tries a commit | 0.50, 0.38, 0.70 | 0.26, 0.17, **0.33** | 0.3: met as a median |
| p50 | 48, 35, 60 | 32, 26, 36 | |
| p99 | 6,917, 4,586, 9,414 | 6,326, 1,548, 8,568 | |
| p99 of those with only cool keys | 159, 121, 184 | 81, 73, 114 | twice 47, 47, 65: met |
| the mix with the word: p99 | 107, 101, 116 | 57, 207, 109 | all commit: met |
| two machines lose 65%: the bare p99 | 61, 71, 78 | | |
| p99 | 407, 5,434, 4,798 | 175, 262, 274 | 3 times bare: **3.5** |
| with the word | | 293, 248, 199 | 1.5 times: **3.5** |
| one loses 75%: p99 | 1,046, 810, 193 | 192, 182, 120 | |
| its bystanders' | 233, 190, 126 | 91, 91, 86 | 150: met |

**These machines were calmer, and this build faster, than those behind the goals.** The old build had 0.5 aborted tries here, where [the review](review-of-0.4.0.md) saw 2.3 to 3. In a noisy hour and without LTO the new code had 0.7 to 1.5, and a p99 on cool keys of up to 11 s.

## Where the time goes
Cool keys, in ms. The limit is the bare pattern, with a p50 of 6.3 and a p99 of 32 to 38. *Before* is `40d2d6b2` without LTO, on other machines, and *after* is the first round above.

| | before: typical; slowest 1% | after |
| --- | --- | --- |
| waiting to begin | 0.7; 9.0 | 0.3; 2.2 |
| waiting for locks | 0.4; 37 | 0.2; 5.1 |
| calls | 17; 140 | 13; 44 |
| commit | 6.3; 22 | 4.9; 11 |
| in all | 24; 211 | 19; 63 |
| the mean by birth machine: median; 90% | 26; 40 | 19; 22 |
| the median machine, in percent of a core: the loop; services and owners | 46; 17 | 40; 12 |
| the tunnel; kernel threads; idle | 58; 31; 129 | 53; 30; 163 |

Both times, four in five of the slowest 1% touched a slow machine. In the standard mix they were nearly all retries at hot keys.

## What stands in the way
- **3.5 times the bare pattern beside slow machines.** The word halves a host's packets, and the ratio stays. So the rest is not our proofs: a transaction wakes the slow machine's daemon, services and disk threads in turn, and [each waits for a core](slow-hosts.md#what-stands-in-the-way).
- **The p99 of the whole mix.** A transaction takes about 30 ms, and the hottest key is wanted every 20. Only shorter holds help.

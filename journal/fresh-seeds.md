# Fresh seeds since the final check

[The final check](final-check.md) had ten failures in 100,000 seeds, from seven causes. These batches followed their fixes. **The goal of 100,000 fresh seeds that pass on one commit was not reached:**
79,600 were played, on debug builds of several commits and on a machine that was shared with other builds. Six failed. None lost a commit or showed a wrong value.

## The batches
Each build was made shortly before its commits were merged, and so may lack other work that was merged with them.

| the build's last change | first seed | none | `--defaults` | `--failover` | `--revert` | with `--amnesia` | both | `--vetoes` | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The first form of the fixes | 910000000 | 1,000 | 1,000 | 500 | 1,000 | 500 | 500 | | 0 |
| Detours that must beat the direct link | 920000000 | | | | 4,000 | 2,000 | 2,000 | 2,000 | 0 |
| Surplus files go several at a time | 930000000 | 5,000 | 5,000 | 2,500 | 5,000 | 2,000 | 2,000 | 2,000 | 2 |
| A comparing host enters the next epoch | 930040000 | 7,000 | 7,000 | 3,500 | 6,000 | 3,500 | 3,500 | 3,500 | 4 |
| A fence is answered at the takeover | 930110000 | 1,000 | | | 1,000 | 500 | 500 | 500 | 0 |
| `83472aee` | 930120000 | | 1,000 | 500 | 1,000 | 500 | 500 | 500 | 0 |

All columns from `--failover` to "both" had `--defaults` too, and "both" is `--failover --revert`. The first row also had 100 seeds with `--untuned`.
From 930000000 on, the seeds came in rounds that began 10,000 apart, with 500 or 1,000 of each mix. Those of plain `--defaults` began 5,000 further on, since most would otherwise repeat the seeds without flags.

## The failures
| seed | cause | what was done |
| --- | --- | --- |
| 2199953290680 | [A host took a move for a revival](bugs/paused-host-took-a-move-for-a-revival.md) | Fixed. [A rarer form](bugs/comparing-host-that-misses-a-move-stops.md) was fixed later |
| 37384325434656 | [A restart beside slow disks ended a term](bugs/restart-beside-slow-disks-ended-a-term.md) | Fixed |
| 2199953371076 | [A fence waited for its repeat](bugs/fence-waited-for-its-repeat.md) | Fixed |
| 2199953270966 | [An idle log keeps the spares of a shortage](bugs/idle-log-keeps-the-spares-of-a-shortage.md) | Open. The judge's allowance for a quota had just been removed. It is back, for spare files only |
| 2199953320873 | [The judge left out the outcomes](bugs/judge-left-out-the-outcomes.md) | The judge was changed |
| 37384325414410 | The simulated operator removed the host that ran a service, after the list of standbys had dropped it. The real command moves the service first | The simulated operator was changed |

The fixed seed 1099511629853 also failed, and [was fixed](bugs/released-files-go-one-at-a-time.md).

## What the fixes cost after a blackout
Twelve simulated hosts on two cores lose power, and one stays down. This is how long after the start the last transaction committed that did not need that host, over 16 seeds.

| a roll call's detours during its wait | mean, ms | worst, ms |
| --- | --- | --- |
| none, as before | 2,560 | 2,784 |
| for every silent host, every 300 ms | 2,684 | 3,075 |
| **for one silent host in each round** | 2,649 | 2,829 |

The test allows 3,000. It also failed, with 3,026, while guardians were asked a second after a roll call had begun: they were then doubting hosts that only waited for a dead member.

## What follows
One seed in 13,000 still failed, each for a new cause. So a change of the protocol, which reshuffles the fixed seeds, can still meet an old bug.

## A load test that the reshuffles reached
At `83472aee`, seed 3 of `hot_keys_at_their_limit_recover_from_a_pause_even_if_no_owner_can_yield` failed: 2.5 s after the pause, transactions still took up to 736 ms, where 500 are allowed.
More places for each second of waiting (`PLACES_PER_SECOND`, which was 3) looked like a cure at first. It is none. Nine slightly different values were played in each of three ranges, on that trace:

| places for each second | runs over 500 ms | the worst, ms |
| --- | --- | --- |
| 3.13 to 3.93 | 0 of 9 | 230 |
| 6.13 to 6.93 | 1 of 9 | 1,445 |
| 11.13 to 11.93 | 1 of 9 | 3,904 |

So about one run in ten recovers late there, and small shifts decide which. A value that happens to pass would hide that, and fix nothing.
[A crowded try now takes more places](bugs/hot-keys-jam-after-a-pause.md), which seems to make that rarer.

# A line at each hot lock

> In a jam, a line now [gives way to fresh work](giving-way.md).
> Since then [the invited have lost their extra place, and readers are invited together](stragglers.md).

## The problem
A full lock queue turns a try away, and its retry came back after a random pause. That had three faults.

- **Retries multiplied the load.** Each took other hot locks on its way, only to be turned away again.
- **The lock stood idle beside its own backlog.** The budget held the retries back, and nobody knew when the queue had room. One key that can serve 204 a second worked its backlog off at about 105.
- **Chance chose who got in,** so [some starved](bugs/retries-starved-at-a-steady-key.md), and a retry that had waited for seconds to begin was then refused.

All figures are single runs of `amalgam sim-load`. The cases:

| case | arguments |
| --- | --- |
| far | `--hosts 12 --rate 1800 --seconds 6 --round-trip-ms 4.5 --tail-ms 10`. The hottest key is about 40% past its limit |
| key | a trace: six hosts, 500 updates a second of one key for 5 s, each after a cold one, and 200 a second of cold keys alone |
| spell | the test `five_seconds_after_a_slow_spell_even_the_hottest_keys_are_prompt_again` |

## The design
A try that is turned away keeps a place in the lock's line, under its age. Its retry waits at its birth host until the lock invites it. That is flow control by credits: it needs no estimate of the lock's rate, and the retry holds nothing while it waits.

An invitation is advice. It travels as a mark in a message that 0.3.0 knows, and the refusal is known by its detail, which every SDK passes on. So no version is needed, and a lost invitation costs 2.5 s.

Two other designs were only reasoned. A lock could tell each refused try *when* to come back, but what is left for a backlog is not known at that time. Or the retry could take the hot lock first, which makes every hold longer.

## How long the queue may be
Say that a share *p* of a hot lock's holders wait for *q* turns at another hot lock. A hold then takes 1 / (1 - *pq*) times as long. In the standard mix *p* is about 0.4.
We had guessed that the invited could be let into a longer queue, since they are few. But a line keeps its queue full, and the fleet collapsed.

| far | refusals | p99, ms | p99 of those with only cool keys | never commit |
| --- | --- | --- | --- | --- |
| before | 3,819 | 4,862 | 90 | 0 |
| invite while under two turns wait; the invited may join six | 14,712 | 17,002 | 12,001 | 1,938 |
| that, and the invited go first | 20,998 | 17,610 | 15,086 | 4,065 |
| that, and two more turns for those who hold a hot lock | 12,304 | 16,335 | 9,431 | 1,457 |
| invite only to an empty queue; two turns for all | 2,143 | 3,928 | 89 | 0 |
| that, with one turn for newcomers | 3,126 | 3,410 | 75 | 0 |
| that, and the newest in line goes first beside a backlog | 3,156 | 4,147 | 73 | 0 |

A cap of one turn everywhere trebled the refusals of a calm fleet, and took its p99 from 53 to 61 ms. So it applies only while fresh work is in line.

Nothing here takes that p99 under seconds. About one transaction in twenty wants a key that cannot serve it, and waits until the load ends.

## Keeping the lock at work
An invited retry needs some turns to arrive, more if it makes other calls first. With one on its way at a time, a key whose owners first sleep for 30 ms served 70 to 140 a second.
So the number on their way grows whenever the lock stands idle, and falls when one of them is refused. That gave 192 to 200, and 146 to 180 after a sleep of 300 ms. Letting it fall whenever one has to wait gave 165.

| key | commits a second of the backlog | refusals for 2,500 updates | median refusal, ms | p99, ms |
| --- | --- | --- | --- | --- |
| before | 62 to 166 | 6,008 | 2,408 | 16,490 |
| with a line | 204 | 3,523 | 7 | 7,120 |

## A backlog must not fill the processors
We had guessed that an invited retry needs no budget, since its lock has room. But after the slow spell dozens of locks invited at once. The hosts share six cores, so every hold grew longer, and the fleet stayed at 400 to 470 commits of the 500 that were offered.

| spell, 5 to 9 s afterwards | median, ms | p99 in each second, ms |
| --- | --- | --- |
| the invited begin at once | 139 to 163 | 3,400 to 6,300 |
| that, and the backlog has no share of the turns | 48 to 63 | 3,400 to 5,200 |
| while timers are 0.5 ms late, one old retry for ten commits | 15 to 30 | 460 to 3,100 |
| **the same from 0.25 ms, while over a tenth of the tries are turned away** | 12 to 19 | 135 to 352 |

These runs are from before hot locks got extra packets. The share is now a twentieth, as the next section says.

The price: on a machine whose timers are always that late, a backlog drains slowly for as long as much fresh work is turned away.
At first the backlog's own refusals counted too. On real processes on a crowded machine, it then drained at 17 to 23 a second after the load had ended, where the key served 30.

## Extra packets beside a backlog
With [watchers and entries for all guardians](paced-links.md), the spell's test passed or failed by chance. An independent check switched things off one at a time. A cell is the median and p99 in ms, 5 to 9 s after the spell.

| spell | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| extra packets until timers are 1 ms late | 24; 530 | 23; 2,521 | |
| that, and no link is ever paced | 27; 5,072 | | |
| never any extra packets | 14; 419 | | |
| extra packets until timers are 0.25 ms late | 15; 440 | 15; 177 | |
| until 1 ms, and the backlog is held from 3% of refusals, to 5% of commits | 21; 428 | | |
| that, and none while it is held | 16; 204 | 17; 228 | |
| **the same, with 5% for both** | 16; 197 | | 18; 268 |

So the pacing helps, and the extra packets do the harm. The limit of 0.25 ms would also take them from calm machines with coarse timers, where they pay. The chosen rule takes them only from a host that is turning work away.
The backlog still ended within 2 s of the load. What the rule costs a busy real machine whose keys stay past their limit was not measured.

## On real processes
These are single runs of unoptimized builds, with 0.3.0 beside them on the same four cores of a crowded machine. So only large differences count. Every transaction committed.

| | refusals: 0.3.0; with lines | p99, s | median refusal, ms |
| --- | --- | --- | --- |
| 50 a second of a key that serves 30, for 8 s. Both kept it at 27 to 32 meanwhile | 637; 561 | 10.9; 8.2 | 15; 11 |
| `bench --hosts 6 --rate 100 --hottest-rate 12 --seconds 8 --round-trip-ms 15,50` | 662; 396 | 14.1; 9.9 | 292; 144 |

## How long fresh work may pass
Owners that ask again as soon as they are served are always fresh, so the backlog kept only its share, and [some gave up](bugs/fresh-work-passed-a-line-for-ever.md). Nobody now passes one who is 15 s older. The longest wait in a test of the lock table:

| owners, and ms for a turn | fair, s | before | the line keeps the rule | newcomers to the queue keep it too |
| --- | --- | --- | --- | --- |
| 120, 55 | 6.6 | 31.6 | 22.0 | 18.6 |
| 120, 125 | 15 | 73.0 | 38.8 | 27.0 |
| 1,000, 10 | 10 | 49.2 | 29.0 | 22.1 |

The price: fresh work at a key waits its turn once that key's backlog is 15 s old. The backlog of the slow spell lasts for 10 s, so a much shorter time would cost that test.

## Left to try
PostgreSQL's own locks have no lines, since their queues are not ours to watch.

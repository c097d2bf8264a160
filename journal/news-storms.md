# Storms of news

> Since this entry, [calls name terms](calls-name-terms.md), so a silent host makes few deaths.

On [400 machines](four-hundred-hosts.md), one slow host could jam the fleet with news of dead transactions. [The first cures](stragglers.md#news) were never measured.
**Most deaths came from calls that a closed host refused.** Pings now stand in for those calls, and a death costs a fifth to a seventh of what it did. Both hold only for over 48 hosts, and change no rule of safety.

## Where the deaths came from
We had blamed the calls that were under way when a host fell silent. The aborts of the 400 machines say otherwise: those are some hundreds. But a deposed host on a slow machine stayed closed for seconds, and refused 1,500 to 4,000 calls in each.
It cannot log such a refusal, so its caller must assume that a handler may run, and declares the transaction dead. Only retries left a closed host alone. First tries did not, and any pong set the waiting retries off.

## What a death costs
A throwaway program ran one host's share of the work for 2,400 deaths: 400 peers, 1,200 messages a second, and each message built, encoded, decoded and compared with the table. Cells are the range of three runs, on a busy machine.

| for each death, on each host | at 300 deaths a second: µs; bytes | at 2,000 |
| --- | --- | --- |
| whole rows, as on the 400 machines | 188 to 195; 9,957 | 76 to 84; 4,169 |
| only new ranges | 98 to 101; 5,013 | 54 to 60; 2,944 |
| **packed** | 13 to 14; 2,589 | 10 to 12; 1,972 |

So the first cure had only halved it, or less. A death still cost the fleet 20 to 40 ms, or as much as three to five commits, and a closed host made thousands a second.
`sim-load` now charges 13 ns at each end for a byte in rows, which is what the profiles of the 400 machines show, and 4 for a packed one. It does not charge for logging a death, which is done once and not 400 times.

## The changes
1. **A pong names the term in which its host is open.** If it is closed, or the news has a later term, tries that can yield fail without a call. Whoever wants that host pings it, at most 400 ms after its last pong, and at once on the news of its next term.
2. **Changes are packed once,** at about seven bytes each, and a message carries a slice of them. The receiver keeps a set of those that it has seen. A peer that has missed over 16 KiB gets rows, as before.
3. A guardian copies its ward's table once for a burst of verdicts, and not for each. We did not time this.

Each row is one run of `amalgam sim-load --hosts 54 --services 4 --rate 8100 --hottest-rate 5 --round-trip-ms 2.3 --tail-ms 8 --never-rolled-back --linked`, so a host has the load that it has among 400.
The runs before the last used a first guess at the prices, and a first form of change 1.

| case | | deaths | bytes of news for a transaction | bystanders' p99 in each second, ms |
| --- | --- | --- | --- | --- |
| closed for 2 s: `--seconds 3 --cpu-us 30 --fault pause@200ms+500ms:5 --fault slow_disk@600ms+2s:5/1s` | before | 2,100 | 1,798 | 860, 682, 573 |
| | 1 and 2 | 215 | 157 | 32, 26, 590 |
| | **as it is now** | 215 | 132 | 32, 26, 546 |
| four swamped hosts: `--seconds 2.5 --cpu-us 20 --slow-cpu-us 200 --drain 0`. The p99 is of all that committed | before | 2,000 | 1,614 | 483, 865, 274 |
| | 2, and the patch below | 1,830 | 2,046 | 648, 1,018, 265 |
| | 1 and 2 | 860 | 805 | 403, 348, 266 |
| two are cut off: `--seconds 1.8 --cpu-us 30 --fault cut@300ms+1200ms:5,20` | before | 400 | 496 | 48, 146 |
| | 1 and 2 | 400 | 342 | 52, 79 |

Packing changes no count of deaths, and 54 hosts spend little on news, so the gains in this table are those of change 1. With 400 simulated hosts at only 4,000 a second and six of them paused, packing alone cut the daemons' time by 11%, at the first prices.
**We could not play 400 hosts at 60,000 a second:** a simulated second takes over two minutes.

The price of change 1: a try that would have waited for a host that reopens soon now fails, and pauses before its retry. In that run of 400 hosts, the p99 of all went from 1.8 to 2.0 s, and that of bystanders from 596 to 445 ms.

On real processes, 54 hosts at 300 a second had a pause, a cut and a kill, once with the defaults and once with `machines_are_never_rolled_back`. All committed, and both histories passed. Other work shared their four cores, so the times say nothing.

An independent check found no fault. 50 hosts, half of them on 0.3.0, upgraded under faults and committed all 4,412 transactions. Two runs of `chaos` on 50 and 54 hosts passed, and so did 160 seeds of `sim --hosts 50`.
With two of 50 hosts closed for 10 s, refused calls fell from 990 to 71. Standbys took over, and the hosts were called again, as soon as before. But 18 of 2,572 transactions spent all their retries, against 5. That is one run of each.

## What failed
- **More patience with a ward that still writes.** Guardians gave it up to 1.5 s to answer a probe. With changes 1 and 2, two runs with swamped hosts were the same to the digit. A host that is far behind has long turns, and is silent in them. [The patch](news-storms-busy-wards.patch) is not applied.
- **Shunning a host from the news of its deposition,** before it is quiet, saved a tenth of the remaining deaths in one case and none in another.
- **At first a pong counted for up to 2.8 s,** and the next try sent the next ping. So a try could fail long after its host had opened, which seed 37 of `sim --hosts 50` found.

## Not reached
- A silent host still makes about 200 deaths among 54 hosts, and each still crosses every link.
- A host that is open with a very slow disk holds up bystanders, as in the third second above.
- Locks that a failed host has stranded are freed no sooner.

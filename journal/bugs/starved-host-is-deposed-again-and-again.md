---
state: fixed
---
# A busy host that is starved of CPU was deposed again and again, and its decisions and locks could take over 5 s

Found on [400 machines](../four-hundred-hosts-again.md#1-a-starved-host-is-deposed-again-and-again). Nothing was lost.

## How it showed
A machine that lost 52 to 71% of its CPU for over a minute was deposed 15 times, and 5,173 transactions that were born there never committed. Such machines set the fleet's p99, which was 1.6 s.

In three overloaded runs the checker found the promise of 5 s broken:

| run | what was late | the hosts in the checker's examples |
| --- | --- | --- |
| the standard mix, with `machines_are_never_rolled_back` | 6 decisions. The three that it showed took 7.2 s | Their birth host lost 82 to 87% of its CPU, and was deposed twice |
| faults, with the defaults | 6 stranded locks, after the load had ended | The locks' host had lost about half, and was deposed repeatedly |
| 20,000 waits, with the defaults | 2 stranded locks, likewise | One host was like that. The other was sound |

An hour's [soak](../growth.md#an-hour) had 248 late decisions and 104 stranded locks. The decisions fell into half a minute, in which the load average of 32 cores was over 250.

## The cause
Such a host got more work than it could do, so its turns grew. It writes only at the end of a turn, and its guardians took 120 ms of silence for death.
It then stayed closed for long, since each poll of the guardian that led cancelled its trial election. When it opened, it took the calls that had waited, and fell behind anew.

## The fix
The host now [says that it lags](../slow-hosts.md). It then gets less work, and its guardians wait up to 200 ms longer. If it still cannot keep up, transactions wait for it before they begin. A poll no longer cancels its trial.

A host that dies while it lags strands its locks for up to 200 ms longer. A host that is silent for a third of a second while others wait for its locks is still deposed.
The late decisions had no test, and one of the stranded locks was never explained.

## Tests
`a_busy_host_that_is_starved_is_deposed_once_at_most`: one simulated host of eight loses 93% of its CPU for 25 s. The fleet counted about nine depositions, and now counts none. The stories in `stragglers.rs` show each rule.

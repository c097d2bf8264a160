---
state: open
kind: hang
note: >
  Seen on 400 virtual machines that lost half of their CPU or more.
---
# A busy host that is starved of CPU is deposed again and again, and its decisions and locks can take over 5 s

Found on [400 machines](../four-hundred-hosts-again.md#1-a-starved-host-is-deposed-again-and-again). Nothing was lost.

## How it shows
A machine that lost 52 to 71% of its CPU for over a minute was deposed 15 times, and 5,173 transactions that were born there never committed. Such machines set the fleet's p99, which was 1.6 s.

In three overloaded runs the checker found the promise of 5 s broken:

| run | what was late | the hosts in the checker's examples |
| --- | --- | --- |
| the standard mix, with `machines_are_never_rolled_back` | 6 decisions. The three that it showed took 7.2 s | Their birth host lost 82 to 87% of its CPU, and was deposed twice |
| faults, with the defaults | 6 stranded locks, after the load had ended | The locks' host had lost about half, and was deposed repeatedly |
| 20,000 waits, with the defaults | 2 stranded locks, likewise | One host was like that. The other was sound |

An hour's [soak](../growth.md#an-hour) had 248 late decisions and 104 stranded locks. The decisions fell into half a minute, in which the load average of 32 cores was over 250.

## The cause
It is only partly known. Probably such a host has long turns, and is silent in them, so its guardians depose it. When it opens again, it takes the calls that have waited, and falls behind anew.
The checker cannot tell a host that stands still from a lock that is held, so some of those locks may have been free. The one on a sound host is not explained.

## Tests
`a_busy_host_that_is_starved_is_deposed_once_at_most` is expected to fail. One simulated host of eight loses 93% of its CPU for 25 s, and the fleet counts about nine depositions.
There are none if that host keeps its CPU, or if it stands still as often but its work costs nothing.

The late decisions have no test. With one starved host, none took over 3 s. One took 7.2 s when four hosts of 12 needed 8 ms for each message.

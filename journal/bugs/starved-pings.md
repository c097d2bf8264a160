---
state: fixed
id: H4
---
# A host that waited on 100 others, or knew 100 to be down, never pinged the rest

H4.
Found by the independent reviews of `7223469`.

## How it showed
Beside slow calls to 120 healthy hosts, a call to a paused host kept its locks until its deadline. Beside 120 dead hosts, a healthy one whose link had
broken once stayed "out of reach" for as long as anybody tried.

## The cause
Pings have a budget, which was spent in a fixed order: silent peers first, and then by host number. About 100 peers used it up. One that got no first
ping gathered no silence, and nothing cleared its broken link.

## The fix
Pings wait in one line, in the order in which they fell due. Silence is counted from the first ping that is sent, and no longer waits for the budget. Putting
dead hosts last would have starved those instead, so that none was ever found to be back.

## What it costs
A ping waits for at most one turn of the line, which is 2 ms for each peer in it: 0.8 s if a host waits on all of 400 others.

## Tests
The stories in `outages.rs`, such as `silence_is_noticed_beside_waits_on_120_healthy_hosts` and `a_broken_link_is_forgiven_while_110_hosts_are_down`.

## An independent check
Both first reproducers pass on a machine with four times as much work as cores: the locks were freed after 1.2 and 1.4 s.

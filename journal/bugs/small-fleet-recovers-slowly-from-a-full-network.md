---
state: fixed
---
# Six simulated hosts whose load takes over 80% of their network commit only about three quarters of it

Found by a fault test that had passed at 453e84da.

## How it showed
Six simulated hosts with four replicas share 4,000 packets a second, and half of them are cut off for 4 s. From 23 to 29 s after the cut, about 420 of 600 transactions commit, where 540 are demanded.

## The cause
It was not found. Seven changes since 453e84da were switched off, alone and together, and the count moved between 92 and 478. With all seven off it was 414. Without only 1b434dda it was 537, and without that and its two neighbours 446.
So no one of them explains it, and small shifts of timing decide the count.

A second attempt played seeds 1 to 12 with `sim-load`. These many reached 540 commits:

| packets a second | 0.2.0, with the cut | without | d64862be, with the cut | without |
| --- | --- | --- | --- | --- |
| 4,000 | 11 | 11 | 3 | 0 |
| 5,000 | 12 | 12 | 9 | 12 |
| 6,000 | 12 | 12 | 12 | 12 |

So it is a regression since 0.2.0, and no matter of one seed. It needs no cut either. Both need 33 packets for a transaction, so the load takes 83% of the narrowest network.
There the fleet now commits about three quarters of its load and refuses the rest, for as long as it was played. That points to the slow start's rules. Which one is not known.

## The fix
The slow start is gone. After a jam, [the one window](../one-window.md) shrinks until the queue has gone, and a queue that it can still shorten never becomes the usual round trip.
A first version lacked that last rule and failed in the same way: the standing queue became usual, proofs came late, and their extra packets kept the network full. The slow start forgot its quickest round trip likewise, so that probably was the cause.

## Tests
`six_hosts_with_guardians_recover_from_a_full_network_of_4000_packets_a_second`, with eight seeds. It also passed with each of four of the window's constants changed by half or more.

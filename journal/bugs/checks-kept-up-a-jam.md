---
state: fixed
---
# After a burst on a narrow network, the hosts' checks of each other kept it full for good

Found by an independent check.

## How it showed
48 simulated hosts share a network of 12,000 packets a second, and get fifty times their load for 1.5 s. In the 25 s after that they committed 4 transactions, although admission let in next to nothing.

```sh
amalgam sim-load --hosts 48 --services 2 --rate 40 --bursts 50:1500ms/6s --hottest-rate 5 --seconds 6.5 --packets 12000 --drain 25 --replicas 4 --no-overheads --counters
```

## The cause
Every host had branches in doubt, and so waited for every other. Each pair had a check a second whether or not the last was answered, and an answer to a ping of 8 s ago passed for that of the latest.
Guardians passed each inquiry on to their ward, in a packet of its own. Each inquiry also renewed their doubt, so they kept campaigning. None of that depended on how much the network carried.

## The fix
A host counts the pings that each peer has yet to answer. If over 16 peers have some during a lull, a peer gets its next check only when it has answered them all, or after 8 s. A guardian does not pass inquiries on to such a ward either.
The check that is left out still starts the clock of the peer's silence. A broken link is tried as before, and a fleet of up to 17 hosts is not affected.

| in that run | before | now |
| --- | --- | --- |
| commits, of 3,243 | 216 | 2,124 |
| inquiries for each transaction | 39.4 | 4.6 |
| pings and pongs | 33.3 | 5.1 |
| commits are back | not in 25 s | 15 s after the burst |

That is still long, and [the herd](herd-jams-a-narrow-network.md) stays open: the replicas' own repeats have no such bound.

## Tests
`checks_of_peers_do_not_keep_up_the_jam_that_a_herd_has_made`, and `in_a_jam_a_peer_is_checked_no_faster_than_it_answers` with its neighbours.

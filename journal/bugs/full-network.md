---
state: fixed
id: H1
---
# A fleet whose network was briefly full collapsed, and stayed down under its usual load

H1.
Found by the independent reviews of `7223469`.

## How it showed
48 hosts on a network of 10,000 packets a second committed next to nothing after a cold start, 1,000 honest waits, or 4 s without a network. Decisions took up to 18 s.

## The cause
Lost packets broke links and made peers seem down. The pings, dials, sweeps, inquiries and retries that followed were twice what the network carried, and nothing shed load for that.
Waiting was dear too: both ends of each waiting call pinged each other every 150 ms.

## The fix
- **A slow start** (`admission/slow_start.rs`), once many peers keep answering late. Dead hosts never answer, and so do not count.
- Meanwhile the host has a lull of 500 ms, expects answers in 200 ms, and sweeps more rarely and with one detour.
- With more than eight peers awaited for long, or down, each is pinged once a second. A wait's ping, probe and inquiry then share a packet.

A rate that only grew was not enough, since the backlog filled the network again within seconds. Nor did the times of pings warn soon enough. Those of the guardians' polls do.

## What it costs
After such a jam, owners wait to begin or hear `overload` for about ten seconds, and for longer if the usual load leaves the backlog little room. During a slow start a dead host is noticed up to 0.5 s later, and a sweep begins 0.5 s later, or up to 1.5 s while answers are slow.
A host with long waits on more than eight peers notices the silence of one after up to 2 s, not 1.15, unless younger work needs that peer.

Late peers were no sign [in a fleet of six hosts or fewer](small-fleet-on-a-full-network.md). Under leases there are few polls, so the rate may overshoot. While the network loses packets, round trips are far above those that the promises assume.

## Tests
`a_fleet_whose_network_was_full_gets_back_to_its_load_with_every_decision_in_time`, `dead_hosts_and_a_partition_hold_nobody_back_and_nor_does_their_return` and `a_crowd_of_idle_waits_costs_few_packets`, on `sim-load` with its new `--packets`,
and those of `slow_start.rs`. The three first reproducers recovered with each of two seeds, on their own network, although polls have doubled what the load needs of it.
One of those six runs, the outage with seed 1, still exits with 1, for two decisions of 5.1 and 5.4 s. They were asked for as the 4 s without a network began, which its judge does not know of, and came within 1.5 s of the network's return.
A rate that grew a little faster beyond the demand let all three relapse, so the margin is small where the load needs three quarters of the network. Whether this is what happened on 100 VMs has not been shown.

## An independent check
In `sim-load`, fleets of 7 to 48 hosts recovered from a cut on a narrow network, also under leases and beside four dead hosts, with every decision in time; [those of four and six did not](small-fleet-on-a-full-network.md).
In a story with long waits on twelve peers, a partition ended the waits at both ends within 2 s at each of eight moments, which leaves promise 3 a second.
The two late decisions, as they are described above, do not break promise 2, which counts from the majority's return; its judge was not changed.
The outage with seed 1 was later run three times, and exited with 1 once. Its two slow decisions were asked for just as the network went, and were known 1 and 2 s after its return, so promise 2 held. Its judge is wrong whenever a commit is under way at that moment.

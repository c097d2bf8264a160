---
state: open
id: H1
kind: hang
note: >
  When many times the network's capacity arrives at once, round trips can take seconds, and in the simulator nothing commits for 15 s or more.
---
# A burst on a narrow network can delay the breaking of a deadlock

H1.
Found while H1, which an independent review had reported, was being fixed and checked.

## How it showed
When an outage ends, or many times the load that the network carries arrives at once, round trips can stay at half a second or more for several seconds. A cycle that closes then may stand for over 3 s, and a decision may take over 5 s.

48 real daemons on a network of 10,000 packets a second had one cycle of 3.1 s after an outage of all links. Six simulated hosts with leases, whose load takes most of their network, have a decision of 5.3 to 5.6 s after a cut of 10 s, with three seeds of six.

## The cause
The whole herd begins before any poll can show a queue, so [no slow start](slow-start-came-too-late.md) is in time. What has begun cannot be held back, and each transaction that stands still adds pings, inquiries and sweeps.

## The fix
Tried on the real daemons, in a jam of the same kind: inquiries only once a second, quick searches that outlast a silence, and no begin at all just after a sign. The last shortened the jam by about 2 s, but each run still had a late cycle.
In the simulator, the wide fleets' limit of 50 ms kept the six hosts' decisions in time after a cut of 4 s. It was not kept, since a small fleet on a busy machine would meet it all the time.
We then let nothing begin while a host's own proof or first force was 5 or 25 ms late. The two hosts that we traced had only one to three transactions under way, and round trips still rose to 0.7 and 1.7 s.
None of 80 cycles was in time, as before. One transaction from each cold host already fills this network for seconds, and no host can know of the others' before it begins its own.

[A quicker detector](../confirm-first.md) does not end it either. Timed from when its last member waits, every ring closes, and none is broken. One message then takes 2 s, and 8 s ten seconds later, since inquiries, pings and watermarks alone are more than the network carries.
Those must back off before any detector can be in time. The sweeps' own repeats now do, and [so do pings and inquiries](checks-kept-up-a-jam.md).

That lets the jam end, but no sooner than 15 s after the burst. The herd's own packets take over a second, so peers count as down, and members abort as `failure`. After that most packets are the replicas' appends, polls and campaigns,
which repeat every 320 to 500 ms however long an answer takes. With 24 hosts on 3,000 packets a second, nothing had committed again 20 s after such a burst. Left to try: to hold those repeats back by the same count of pings.

Appends now [go again only after a loss](../one-pager.md). The test still breaks none of its 80 cycles in time. Polls and campaigns repeat as before.

## Tests
`cycles_are_broken_in_time_when_many_times_what_the_network_carries_comes_at_once` is expected to fail. `decisions_are_in_time_when_the_backlog_of_a_long_cut_meets_a_narrow_network` has passed, in all 40 seeds, since the commit was rebuilt.

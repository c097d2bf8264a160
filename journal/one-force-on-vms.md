# The commit with one force, on many machines

## The questions
On one machine 40 hosts share a disk, and [that disk is their limit](commit-roofline.md). A round trip there is nearly free. Between virtual machines it is the other way round. So one machine cannot answer these:

1. With real round trips and a disk for every four hosts, how far is p99 from the bare pattern, with four replicas, with six, and with counters? What do the slowest 1% wait for? Twelve machines are the fewest that hold two copysets of six.
2. Once that is clean: do 400 hosts carry 60,000 a second, also beside faults and 20,000 waits, and do 1,000? That takes 100 machines.

The first twelve machines raised a third question. A round trip took twice as long under our load as under that of `7223469`, and each machine sends all its packets through one thread.

3. Is that thread the limit? The same cores for each host, as 24 machines of two cores with one host each, have four times as many. If their two cores are then the limit, 24 machines of four cores tell that apart, with one host each and with two.
4. Before 100 machines are asked: are the runs with faults, with waits and with many hosts on each machine clean on twelve, if the keys are cool enough for them?
5. On 100 machines the packets queued. Does it pay to send fewer of them, at the price of more waiting? Twelve machines with many hosts each queue in the same way.
6. It does. Do 400 hosts then carry their load, and 1,000?

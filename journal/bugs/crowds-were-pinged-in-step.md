---
state: fixed
---
# Hosts with many long waits all pinged in the same moment, and so kept their slow starts low

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
48 real daemons kept 1,000 transactions waiting on a network of 10,000 packets a second. After [an early slow start](slow-start-came-too-late.md) they committed 58 to 71% of their load, although a tenth or more of the network was unused.

## The cause
A host with a crowd of long waits pings, probes and asks once in each second of its clock, so that these share packets. Clocks that agree made that 2,000 packets at once. Polls then met a queue every second, and each cut the rate.

## The fix
With a crowd, each host's periods have a phase of their own, which follows from its number.
[Later](../follow-up.md) the periods went: each check now counts from the start of its wait, and those of old waits move to their host's phase.

## Tests
`hosts_whose_clocks_agree_ping_their_crowds_at_different_times`. With `machines_are_never_set_back`, the second reproducer of H1 then committed 101% of its load.

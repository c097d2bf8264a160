---
state: fixed
---
# After a whole fleet has rebooted, each host links to every other before it opens

New.
Found while measuring [the bounded census](../replicas-by-counting.md).

## How it showed
400 idle daemons on four cores opened in 10 s at their first start. After a reboot of all, a few were still closed after 40 s. With 96 hosts each had a socket for every other, against 14 to 27 sockets at the first start.

## The cause
A host whose group has rebooted [compares its log with every other host's](../comparing-logs.md). About half of the processor time has another cause, which was not found: such a start took 200 ms even in a fleet of 12.

## The fix
The questions go [through the relays of the fences](../wide-starts.md), so a host needs about 2√n links. To ask only the hosts that its log names would miss one that it first met after a backup was taken.

## Tests
`a_rebooted_wide_fleet_finds_a_loss_without_linking_all_hosts`

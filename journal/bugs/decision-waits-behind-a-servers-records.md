---
state: fixed
---
# A server that writes faster than the disks delays its host's decisions

New.
Found by the simulator.

## How it showed
Servers write records of their own, and the disks of their group cannot take 4 MiB for each of them, or 16 MiB in all, within 5 s. Commits that are born on their host, or need a vote from there, then take longer than 5 s. Nothing is lost.

Seeds 72007868, 2199793257783, 2199903256239 and 37384275353003 of the simulator showed it. In each a diary wrote without waiting for its forces, to segments of a few kilobytes, and decisions took up to 12 s.

## The cause
A host proposes its records in the order in which they were written, and a force covers all before it. The log writes about one segment at a time.
The daemon [stopped reading from a server](server-got-far-ahead-of-the-disks.md) at 4 MiB of records outside transactions. That is one segment only if segments have their default size. And the rule was in the daemon, so the simulator never ran it.

## The fix
The rule is in the core (`servers/bulk.rs`), and lets in one segment of such records, or 4 MiB if that is less. A server's further record waits, with its later requests. So a decision waits behind one write of the log, however much the servers have to say.

What is left is that one write. On disks that need over 2 s for a segment it is a force that takes too long, which [the guarantees](../../docs/guarantees.md#what-the-times-assume-of-the-machine) rule out. Smaller segments now help there.

| other design | why not |
| --- | --- |
| Let decisions pass such records inside the log's writer | Backups, imports and one-phase servers rely on a force covering all earlier records. And a store's redo follows its checkpoint's records, so its next write would have to release them all |
| Size the share by the disks' recent speed | After a pause it must start small. On a disk with slow flushes and much bandwidth, a store would then go unheard for five flushes in each checkpoint. Reasoned, not built |

## Tests
`a_server_that_writes_faster_than_the_disks_holds_up_no_decision` and its neighbours in `stories/bulk.rs`, and on real processes `several_servers_get_no_further_ahead_of_the_disk_than_one`.

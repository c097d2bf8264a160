---
state: open
kind: hang
note: >
  They take more than 5 s if the disks need that long for 5 MiB.
---
# A server that writes faster than the disks delays its host's decisions

New.
Found by the simulator.

## How it showed
Servers write records of their own, and the disks of their group cannot take 4 MiB for each of them, or 16 MiB in all, within 5 s. Commits that are born on their host, or need a vote from there, then take longer than 5 s. Nothing is lost.

Seed 72007868 of the simulator showed it: a server wrote three times as fast as the disks for 3 s. The judge is unchanged, so a rare seed fails as `DecidedInTime`.

## The cause
A host proposes its records in the order in which they were written, and a force covers all before it. That queue is bounded in bytes, not in time: the daemon stops reading from a server at 4 MiB of its own records, or at 16 MiB in all.
So real disks must take less than about 1 MB a second for it to show beside one server, and 4 MB beside several. The simulator has no such driver, and its disks take a few kilobytes at a time.

## The fix
A server that waits for no force [is now held to the 4 MiB](server-got-far-ahead-of-the-disks.md) that the protocol allows. What is left can happen beside servers that keep to it.
To hold those back at a second's work was thought through, and not built. A server's replies and votes may rest on its earlier records, so they would have to wait too, and a store would not be heard for most of a checkpoint. To let them release the records instead would help only beside a server that takes no calls.

Since then all servers of a host share those 4 MiB, which is as much as the log writes at a time. A server's further record outside a transaction waits in the daemon, unless it has under 16 KiB on their way. So disks must now take less than about 1 MB a second for this to show, however many servers write. The cost is that a server is not heard while its record waits.

A bound in time would need the disks' speed before the records are taken, and one record of 1 MiB is already too much for slower disks.

The simulator met it by chance too, with seed 2199793257783 at d64862be. A diary wrote without waiting for its forces, to segments of 2 KiB on disks of 8 ms, and those were answered up to 7 s later.
Seed 2199903256239 at a2bdb6de looks the same: the birth host had such a diary, whose forces took nearly 4 s. So does 37384275353003, with 12 s.

## Tests
`several_servers_get_no_further_ahead_of_the_disk_than_one` shows what is fixed.
`a_server_that_writes_faster_than_the_disks_holds_up_no_decision` is expected to fail. It writes straight to the log, with small segments.

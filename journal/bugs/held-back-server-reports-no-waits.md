---
state: open
kind: hang
note: >
  It takes 17 MiB of records that its host's disks have yet to write, as when most of them hang.
---
# A cycle goes unseen while one of its servers is held back for the disks

Found by an independent check. Its file and test were deleted by mistake when [reserving space](../reserving-space.md) was taken back.

## The cause
A daemon stops reading from a server that has too much on its way to the disks. So that server's reports of waits, and its answers to the detector, are not read either. The cycle is broken once the disks write again.
Nobody has shown that a report may overtake a reply without making a false victim.

## Tests
`a_cycle_is_broken_although_no_disk_writes` is back, with one record. Its larger form cannot show the bug, since today it is the daemon that stops reading, and not the core. There is no expected failure on real processes yet.

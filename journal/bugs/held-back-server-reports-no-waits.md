---
state: open
kind: hang
note: >
  It takes over a segment of records that its host's disks have yet to write, as when most of them hang. The cycle is broken once they write again.
---
# A cycle goes unseen while one of its servers is held back for the disks

Found by an independent check.

## How it showed
A majority of a group's disks hang. A server on that host writes more than a segment of redo, and then reports a wait that closes a cycle. Nobody is told of a deadlock within 3 s. With less redo the cycle is broken at once. Nothing is lost.

## The cause
A server's record [waits while a segment is on its way to the disks](decision-waits-behind-a-servers-records.md), and so do all its later requests. Those include its reports of waits, and its answers to the detector.
In 0.3.0 it took 17 MiB of redo to stop a server. It now takes 4 MiB.

## Why it stays for now
| fix | why not |
| --- | --- |
| Let reports pass the records that wait | The daemon would have to go on reading, and keep those records. And nobody has shown that a report may overtake a reply without making a false victim |
| Let redo in once the log has stalled | Decisions would wait behind all of it when the disks go on |

## Tests
`a_cycle_is_broken_although_a_segment_of_redo_waits_for_the_disks` is expected to fail. `a_cycle_is_broken_although_no_disk_writes` is the same with one record.

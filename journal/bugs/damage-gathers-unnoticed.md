---
state: fixed
---
# A record could rot on one running host after another, until no copy was left

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a story the same record was damaged on each of four running hosts in turn, hours apart. Nobody noticed, and after a power loss its ward never opened again.

## The cause
The whole log was read only after a start. The cleaner reads nothing on a disk without garbage.

## The fix
A host with guardians reads all its live records again, six hours after it last did (`replica/scrubber.rs`). Damage stops it, as any does that it meets, and the next start fetches the record. Once a day the daemon drops the log's cached pages, so that those reads reach the disk.
Damage to all copies within about a day is [still a loss](rot-on-every-disk.md). A log of over 200 GB takes longer than the pause.

## What it costs
Reads of at most 10 MB a second, in chunks of 512 kB that an fsync may have to wait for where threads do the forces. That was not measured.

## Tests
`a_record_that_rots_on_one_running_host_after_another_is_mended_each_time`. The dropping of cached pages has no test.

## An independent check
By reading only, and nothing was found.

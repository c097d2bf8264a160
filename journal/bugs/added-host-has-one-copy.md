# An added host that loses its disk before it has first opened needs the last resort

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
The host starts again from an empty disk, reaches all its guardians, and stays closed. It had no data yet.

## The cause
Only its first disk says that its log is new. Without that, the group looks like one that has lost all its copies.

## The fix
None was tried. `fleet add` could have the guardians create their copies before it returns.

## Tests
`an_added_host_that_loses_its_disk_before_it_has_opened_needs_no_last_resort` is expected to fail. The same host opens if it keeps its disk.

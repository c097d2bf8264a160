---
state: fixed
---
# An added host that loses its disk before it has first opened needs the last resort

Found by an independent check of the manual, and then played in a test.

## How it showed
The host starts again from an empty disk, reaches all its guardians, and stays closed. It had no data yet.

## The cause
Only its first disk says that its log is new. Without that, the group looks like one that has lost all its copies.

## The fix
Its guardians now [know whether they have ever had an entry](add-cannot-be-repeated.md), and say so. The host founds its group again once all have answered, and none has an entry or has lost its disk.

## What it costs
If the host loses its disk and all its guardians are restored to before its first start, it now opens empty without the last resort. No replica has its commits then, and a host that has seen one still refuses to serve.

## Tests
`an_added_host_that_loses_its_disk_before_it_has_opened_needs_no_last_resort`, `an_added_host_that_loses_its_disk_after_meeting_one_guardian_opens` and `an_added_host_does_not_found_its_group_again_after_all_its_disks_were_lost`.

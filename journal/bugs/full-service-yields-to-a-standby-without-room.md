---
state: fixed
---
# A service whose disk is full is restarted at doubling intervals for a standby that has no room either

Found by an independent check of [another fix](nearly-full-disk-never-fails-over.md), which made it more common.

## How it showed
All disks were equally small. A store of 77 MB grew until its writes were refused, and was then only read. It was closed and started again after 5 s, and again 10, 20 and 40 s later. Reads stopped for 1.2 to 1.6 s each time. Nothing is lost.

## The cause
A standby claims from a host that says it cannot serve, even if it already knows that the service does not fit. That used to take a disk that was wholly full.

## The fix
A standby that lacks room does not claim from a host that still answers that it has the service. It goes on asking for the service's size, so it claims as soon as that fits.

## What it costs
Nothing: that claim could only fail.

## Tests
`a_service_whose_disk_stays_full_is_not_closed_for_standbys_without_room`.

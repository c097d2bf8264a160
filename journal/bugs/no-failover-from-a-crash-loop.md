---
state: fixed
---
# A service did not fail over from a crash loop or a full disk

Suspected by an independent check, and then played in tests.

## How it showed
A process that died and was started again within a second kept its service for ever. So did a host that refused all work because its disk was full. Sound standbys waited meanwhile.

## The cause
A host said that it could serve as long as it was open and had lately had a process.

## The fix
It no longer says so once three restarted processes in a row have each died within 5 s, or once its disk has been full for 5 s. A store with volatile data stays.

## What it costs
A request that crashes every process moves the service from host to host. If the standby has no room either, the store restarts in vain, so each such try doubles the wait.

## Tests
`a_service_whose_process_keeps_dying_fails_over` and `a_service_whose_disk_stays_full_fails_over`.

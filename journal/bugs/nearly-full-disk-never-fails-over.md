---
state: fixed
---
# A service that had outgrown its disk refused all writes, and did not fail over

Found by an independent check, on real processes.

## How it showed
A store grew until its host's disk was 97% full. Every write then aborted with "its disk is too small", while a standby with room waited.

## The cause
[The watchdog](no-failover-from-a-crash-loop.md) asked only whether the disk itself had refused more room. A store's redo is refused well before that, to leave room for its checkpoint.

## The fix
The disk also counts as full while the server's last redo was refused for lack of room on the host's own disk, and that room has not grown by a segment since.

## What it costs
One transaction that is too large for the disk moves the service too, if no other write succeeds within 5 s. If the standby has no room either, [the service restarts in vain](full-service-yields-to-a-standby-without-room.md). A service without a standby still shows this state only in its aborts, and not in `status`.

## Tests
`a_service_that_outgrows_its_disk_fails_over`.

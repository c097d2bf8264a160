---
state: fixed
---
# A standby whose `log_mib` was under twice its service's size took over, and refused all writes

Found by an independent check, on real processes.

## How it showed
A store of 12 MB failed over to a standby with 16 MiB, although the next had room. Every write aborted, and `service list` exited with 0.

## The cause
[An earlier fix](standby-takes-a-service-beyond-its-log-limit.md) asked only whether the copy fits. Writes also need room for its checkpoint.

## The fix
The serving host tells its limit. A standby with a lower one is ready only if both fit. One with the same limit still takes a full store.

## What it costs
Such a standby does not take over even if it is the only one. `service list` says so beforehand.

## Tests
`a_standby_whose_log_limit_leaves_no_room_for_a_checkpoint_is_not_ready`.

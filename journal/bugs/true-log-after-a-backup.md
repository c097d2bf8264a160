---
state: fixed
---
# A sound log counts as lost if you put it back after starting the daemon on an old copy


Found by an independent tester of operations, on real processes.

## How it showed
The daemons of three hosts of a group were started on backups by mistake, on machines that had stayed up. They noticed that, as they should. When the true logs were put back, those were given up too, and the group waited for `refound --accept-data-loss`.
Nothing was lost, since a log that is given up stays on the disk and the last resort chose it. One such host is simply rebuilt.

## The cause
A marker that has found a log behind says so until some replica is current again, and counts against whatever log comes next.

## The fix
A log lifts that verdict if its own replica has exactly the incarnation of its mark, reaches the mark's end, and has not been given up.

The end alone would not do, since a backup grows with each start. A checksum in each mark was proposed, but none is needed. The first thing that a run writes to a log which is behind gives up the host's own replica, and only a new incarnation undoes that. So a backup that has grown at all fails the test, and one that has not is too short.

## What it costs
Nothing. The true log's replicas still pass the gate, as after a reboot. If a replica has been rebuilt on the backup meanwhile, the true log is behind in that group.

## Tests
`true_logs_outlive_a_start_on_their_backups`, which was expected to fail, and `a_backup_does_not_pass_for_the_true_log_however_often_it_is_started`.

---
state: bound
---
# A sound log counts as lost if you put it back after starting the daemon on an old copy


Found by an independent tester of operations, on real processes.

## How it showed
The daemons of three hosts of a group were started on backups by mistake, on machines that had stayed up. They noticed that, as they should. When the true logs were put back, those were given up too, and the group waited for `refound --accept-data-loss`.
Nothing was lost, since a log that is given up stays on the disk and the last resort chose it. One such host is simply rebuilt.

## The cause
A marker that has found a log behind says so until some replica is current again, and counts against whatever log comes next.

## The fix
None. A replica that reaches its former mark could be spared, but that is not certainly safe. A backup may have the mark's count, and differ only by its end. The frames that give up its replicas make it longer, one group after another.
If the daemon dies among them, a replica that is not yet given up can reach its mark, and only the marker's verdict keeps it out. A fix needs something other than the end to tell the two logs apart. This was reasoned, and not tried.

An operator who is sure of the true logs can delete the markers, or reboot, *before* the daemons start on them.

## What it costs
The group stalls until the last resort, although no disk is bad.

## Tests
`true_logs_outlive_a_start_on_their_backups` is expected to fail.

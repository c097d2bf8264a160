---
state: fixed
id: H15
---
# Removing a host that had never started blocked every later rolling restart

H15.
Found by the independent reviews of `7223469`.

## How it showed
When one of its guardians next restarted, it made a replica that waited at the gate for ever. `show --wait`, `regroup` and `drain` never succeeded again.

## The cause
A guardian that starts cannot tell a group that was never founded from one whose replica it has lost. Nobody could open that group, so nobody could dissolve it.

## The fix
`remove` publishes in the map that the group is dissolved, after the host is shut out and has still left no trace. If guardians have empty replicas, they might have lost their disks, so it first makes sure that no host needs that log.
For a host that was removed by an earlier build, run `remove` again.

## Tests
`a_host_that_never_ran_leaves_nothing_behind_whenever_its_guardians_restart`. All commands of the first reproducer succeed.

## An independent check
The first reproducer was run again, and passes. The rest was checked by reading.

---
state: fixed
---
# Any local user could take a daemon's marker away, and a run without one left an earlier marker standing

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
By reading. Outside the packaged unit, whoever made `/dev/shm/amalgam-UID` first turned each restart into a reboot, so that two restarts beside a dead host stalled the group.
And if a run could not open its marker, the one before stayed, and would have proved a backup from before that run to the next.

## The cause
The directory has a known name in a place that all can write to. A failure to open the marker was only logged.

## The fix
If the name is taken, the daemon makes a directory with a random name beside it, and later runs look for that first. A run that cannot keep its marker deletes it.

## Tests
`whoever_takes_the_directorys_name_first_takes_no_marker_away` and `a_run_that_cannot_keep_its_marker_leaves_no_earlier_one`.

## An independent check
Four real daemons started at once with the name taken by a link, and shared one stand-in. After the link had gone, three of them restarted beside a dead host and opened. The deletion of a marker that cannot be kept was checked only by reading.

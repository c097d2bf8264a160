---
state: fixed
---
# The first segment of a new log had half a mirror

New.

Found by an independent tester of [the fix before it](log-ends-without-a-mirror.md), on real processes.

## How it showed
Three hosts in their first run lost power, and the file in which their logs ended. They counted as lost disks, although their mirrors had the last commit, and all groups waited for the last resort.
So did hosts that had been rebuilt, or whose last start had found the next spare damaged.

## The cause
A new log begins with its promises, and has no spare. A start copied the last segment to its mirror only if that file was there. The running log made it later, and gave it only the forces that followed.
A file is made anew only from a mirror that has all its frames. The tests began with a log without frames, which no host has.

## The fix
A start makes that file if it is missing, with the frames first and the label last. If the disk refuses, [the segment is still exposed](cleaning-in-the-last-file.md).

## What it costs
Such a start writes one file before the host opens, and not just after.

## Tests
`a_start_gives_the_frames_that_it_finds_a_mirror_if_they_have_none`.

## An independent check
On real processes. The tester's first case now keeps its commit. In 22 rounds of load and power loss, with about 17,800 commits, hosts lost their last file, its last page or its mirror, and every host opened with no wrong answer.
Some rounds had full disks, some took turns with the build before this round, and one series began on an earlier version.

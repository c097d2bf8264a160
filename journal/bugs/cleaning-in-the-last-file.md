# A log that has to clean in its last file does not outlive the loss of that file

New. Open.

Found by its fixer, by reading.

## How it showed
If a disk fills before the log has its reserve, the cleaner goes on in the last file, which has no mirror. That takes a log of up to three segments, a quota that is met in a rush, or a disk that was full before an upgrade or a start.
If the host then stops and loses the last page or file of that segment, it counts as a lost disk, and knows it. Three such hosts of a group wait for the last resort, and a commit that was on just those three pages is lost.

Two more cases on full disks end in the same way. A spare that comes after a segment's first frames mirrors only the later ones, until the next start.
And a start cannot [make a lost file anew](no-room-to-mend.md) if the disk refuses it even in the room of a spare. It then salvages the log, and clears the mirror.

## The cause
Two copies need two files, and frames reach the disk in order. So whatever waits before the cleaner's frames goes into that file with them.

## What was tried
[The last file is otherwise kept for the mirror](log-ends-without-a-mirror.md).

Each start was made to create, and the log to keep, eight files: four for the segments up to the first reserve, and four spares. That was not kept:
- It cannot help a disk that never had room for them, as in the test below, or one that was full before the start.
- No gain could be shown for the young log that it was meant for. In 32 stories a guardian's disk filled soon after its first start, and no force lacked a mirror, with the change or without. It only put off the shortage.
- Every new log would take 32 MiB at once. No test was seen to fail because of it, but not all were run to their end, so it was not shown to be safe.

## What is left
No fix can keep both promises on a disk that has room for only one more segment. To free a file, the log must first write what is live in it, and there is room for one copy of that.
So either that copy is alone for a while, or the host refuses all work until somebody gives the disk more room. The second would close this bug, but such a disk would no longer recover by itself, which is promised too.
That takes only a full disk, while this bug also takes a crash and damage to the same file, on three hosts. So the log goes on.

The two other cases can be fixed, and neither was tried. The running log could copy a segment's earlier frames to a late spare. A start that has no room to mend could stop until it has, at the same price.

## Tests
`a_log_that_cleans_in_its_last_file_outlives_the_loss_of_that` and `so_does_one_whose_disk_has_no_room_to_mend_it_whatever_it_gives_up` are expected to fail. `a_log_takes_its_last_file_if_that_lets_it_release_another` shows why it goes on.
`forces_without_a_mirror_are_not_taken_for_a_torn_tail` shows that a log with a late spare knows of its hole.

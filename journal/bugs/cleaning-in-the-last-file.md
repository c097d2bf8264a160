---
state: fixed
---
# A log that has to clean in its last file does not outlive the loss of that file

New.

Found by its fixer, by reading.

## How it showed
If a disk fills before the log has its reserve, the cleaner goes on in the last file, which has no mirror. That takes a log of up to three segments, a quota that is met in a rush, or a disk that was full before an upgrade or a start.
If the host then stops and loses the last page or file of that segment, it counts as a lost disk, and knows it. Three such hosts of a group wait for the last resort, and a commit that was on just those three pages is lost.

Two more cases on full disks end in the same way. A spare that comes after a segment's first frames mirrors only the later ones, until the next start.
And a start cannot [make a lost file anew](no-room-to-mend.md) if the disk refuses it even in the room of a spare. It then salvages the log, and clears the mirror.

## The cause
Two copies need two files, and frames reach the disk in order. So whatever waits before the cleaner's frames goes into that file with them.

## What was tried first
[The last file is otherwise kept for the mirror](log-ends-without-a-mirror.md).

Each start was made to create, and the log to keep, eight files: four for the segments up to the first reserve, and four spares. That was not kept:
- It cannot help a disk that never had room for them, as in the test below, or one that was full before the start.
- No gain could be shown for the young log that it was meant for. In 32 stories a guardian's disk filled soon after its first start, and no force lacked a mirror, with the change or without. It only put off the shortage.
- Every new log would take 32 MiB at once. No test was seen to fail because of it, but not all were run to their end, so it was not shown to be safe.

## Why it was first left open
No fix can keep both promises on a disk that has room for only one more segment. To free a file, the log must first write what is live in it, and there is room for one copy of that.
So either that copy is alone for a while, or the host refuses all work until somebody gives the disk more room. The second would close this bug, but such a disk would no longer recover by itself, which is promised too.
That takes only a full disk, while this bug also takes a crash and damage to the same file, on three hosts. So the log goes on.

The two other cases can be fixed, and neither was tried. The running log could copy a segment's earlier frames to a late spare. A start that has no room to mend could stop until it has, at the same price.

## The fix
That choice put recovering without help before keeping data. It is now the other way round, and three rules are gone.

- **No force starts without its mirror.** The exceptions for a refused spare and for the cleaner are removed. So a running log never has a late or partial mirror.
- **A start never goes on without room.** If it cannot make a lost file anew, mirror its last segment, or make the file in which a salvaged log goes on, it fails with "no space". The daemon waits and tries again. Before, the first case salvaged the log and cleared a whole mirror, the second ran unmirrored, and the third erased the log.
- **A new log takes its reserve at its first start.** The exception for logs of up to three segments is removed. A host with guardians takes five files at once (20 MiB), in place of three.

The last file had also been a hidden margin. Without it, a guardian that met a hidden quota in a rush stayed full: frames ran ahead of the files in memory, on the word of `statvfs`, and used up the reserve.
So entries and saves now wait until the spares hold the reserve, up to two and a half segments. These are the seeds, of 100, in which `assert_outlives_a_quota` ended with a host that stayed full:

| | no restarts | a restart in each round |
| --- | --- | --- |
| forces in the last file, as before | 0 | 74 |
| no such forces, and nothing else | 4 | 93 |
| and a fifth spare | 3 | 73 |
| **entries and saves wait for the four spares** | **0** | **69** |
| the same with five spares | 0 | 19 |
| spares for all of the reserve, however large | 2 | 3 |

The right column is [another bug](quota-met-in-a-rush.md), which loses nothing. The last row nearly closes it. It was not kept, since it starved large saves, and a ledger that had shrunk did not give its spares back.
With a limit that the disk shows, the chosen form and the old one both stayed full in none of 200 seeds, with restarts or without.

## What it costs
A disk that has less room than the reserve at the first start takes no work until it has more. A log that format 7 left in its last file needs room for one more segment before it starts.

## Tests
The two expected failures are replaced, since the log now waits where they had it write or start:
`a_log_leaves_its_last_file_to_the_mirror_even_if_writing_there_would_free_another` and `a_start_without_room_to_mend_fails_and_the_next_one_with_room_loses_nothing`.

New are `a_force_waits_for_a_mirror_that_the_disk_has_refused`, `a_start_without_room_for_a_mirror_fails_and_the_next_one_with_room_makes_it_whole`, `a_salvage_without_room_to_go_on_fails_and_keeps_the_log`,
`a_new_log_has_its_reserve_and_goes_on_cleaning_on_a_disk_that_others_fill`, and on real daemons `starts_that_have_no_room_to_mend_their_logs_wait_for_it_and_lose_nothing`.

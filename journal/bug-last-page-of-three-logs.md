# The loss of the last page of three logs stalls their groups

L5. Open.

## How it showed
If three hosts of a group stop, and on each the last page of the log cannot be read or its file is gone, their groups wait for the last resort. That keeps all that any disk still has.

A rotten bit does the same only in rare places: in the last frames of a disk that is down to its reserve, in the last ends before a torn force, or where a replica was made anew or set aside in the last second.

## The cause
A commit may have been on just those three pages. Nothing on the disks shows that none was, and to go on could lose it in silence.

## The fix
[The last frames](bug-rot-in-the-last-frames.md) and [new promises](bug-rot-in-fresh-promises.md) now survive any one bad bit elsewhere.
The label that names the durable end could hold the ends too. But it is written 250 ms late, so it cannot show that no force followed it. That would take a second write, to another file, before each force counts, which has not been tried.

## Tests
`the_loss_of_the_last_page_of_three_logs_stalls_nobody` is expected to fail.

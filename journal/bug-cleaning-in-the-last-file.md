# A log that has to clean in its last file does not outlive the loss of that file

New. Open.

Found by its fixer, by reading.

## How it showed
If a disk fills before the log has its reserve, the cleaner goes on in the last file, which has no mirror. That takes a log of up to three segments, a quota that is met in a rush, or a disk that was full before an upgrade or a start.
If the host then stops and loses the last page or file of that segment, it counts as a lost disk, and knows it. Three such hosts of a group wait for the last resort, and a commit that was on just those three pages is lost.

## The cause
Two copies need two files, and frames reach the disk in order. So whatever waits before the cleaner's frames goes into that file with them.

## The fix
[The last file is otherwise kept for the mirror](bug-log-ends-without-a-mirror.md). A cleaner that waited for another file could never free one, and the host would refuse all work until the disk had more room.
Left to try: a new log that makes all the files of its reserve at once.

## Tests
`a_log_that_cleans_in_its_last_file_outlives_the_loss_of_that` is expected to fail. `a_log_takes_its_last_file_if_that_lets_it_release_another` shows why it goes on.

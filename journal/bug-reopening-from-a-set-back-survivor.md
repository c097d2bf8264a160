# A reopening loses a commit if a survivor's machine was set back with its memory

New. Open.

## How it showed
Two replicas of four are down, and one of the other two is reverted to a snapshot with its memory. `fleet reopen` then asks for no word, and the log goes on without the commits that the fourth had missed.

A story in memory shows it. The missing members keep their copies aside and raise an alert if they return. A survivor that starts from an old disk is at the gate, and is refused without the operator's word.

## The cause
Both survivors are, bit for bit, what they were when the snapshot was taken. So the command sees what it would have seen had the other two died at that moment, when it loses nothing.

## The fix
A survivor whose [hypervisor shows a generation](bug-hypervisor-generation-was-ignored.md) starts again at the gate, and is refused without the word. Elsewhere:

Nothing that the survivors hold can tell the two apart, so the command could only demand `--no-disk-was-restored` every time. That was not done: it moves the loss to a false word, and makes the word a habit where it matters most, after a reboot.
It is still left to try, for sites that do not rule snapshots out.

## Tests
`a_reopening_that_asks_for_no_word_loses_no_commit` is expected to fail. `what_a_survivor_that_was_set_back_had_forgotten_is_kept_by_those_who_return`.

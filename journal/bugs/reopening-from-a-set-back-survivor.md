---
state: fixed
---
# A reopening lost a commit if a survivor's machine had been set back with its memory

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
Two replicas of four were down, and one of the other two was reverted to a snapshot with its memory. `fleet reopen` asked for no word, said that it lost nothing, and the log went on without the commits that the fourth had missed.
A missing member that had such a commit, but had not noted it as committed, also dropped its copy without an alert when it returned.

## The cause
Survivors that had passed the gate counted as proven. But both may be, bit for bit, what they were when the snapshot was taken. Only a missing member could tell, and pledges do not help, since they are in that same log.

## The fix
The command now refuses without `--no-disk-was-restored`, as it does after a reboot, unless all survivors have `machines_are_never_set_back`. A reopening on that word is not proven, so whoever returns with any later entry keeps its copy and raises the alert.
`remove` reopens what it leaves of two replicas. It needs no word if the ward has just shown that its guardian has all of the log.

## What it costs
With the defaults every reopening takes the word, also the one that finishes an interrupted removal with two replicas. A ward that returns with last writes which nobody was told of raises the alert more often. A false word still loses the commit from the log. The replicas' reports gained an optional field.

## Tests
`a_reopening_that_asks_for_no_word_loses_no_commit` passes unchanged, and `what_a_survivor_that_was_set_back_had_forgotten_is_kept_by_those_who_return` now gives a false word, also just after the commit.
On real processes, `survivors_that_may_have_been_set_back_need_the_word`.
The tests that demanded a reopening without a word or without an alert run under the setting, and others give the word.

## An independent check
After a false word about a ward that had been set back and had written again, [those who returned dropped the commit in silence](commit-written-over-before-a-reopening.md), which is fixed. On real processes with two replicas, a host that kept committing was removed without a word or a loss.
By reading, the changed tests are as strict, and between the shut-out and the successor's copy such a log rests on its one guardian alone.

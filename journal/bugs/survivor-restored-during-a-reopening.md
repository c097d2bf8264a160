---
state: fixed
---
# A reopening lost a commit if a survivor went back in time after the command had begun

New.
Found by the independent check of [another fix](restored-survivor-forgot-its-vote.md).

## How it showed
A survivor started from a backup, or was reverted to a snapshot, between two looks of `fleet reopen`. The command went on, and a commit that only this survivor had held was then called aborted. A story showed it, with and without the operator's word.

## The cause
It asked whether a survivor may be old only at its first look. And one word served for all the logs that the command reopened, however long that took.

## The fix
Each replica reports a number that is drawn at each start. The command refuses if a survivor has started since it looked at the first log, or if a survivor's term or log goes back while it reopens one.
`status` now says that a reopening may ask for the word, where it promised that nothing is lost.

## What it costs
If a survivor restarts during the command, that must be run again, even if the disk is sound. The replicas' reports gained an optional field. A snapshot that is no older than the first look is not noticed.

## Tests
`a_survivor_that_goes_back_in_time_after_the_first_look_loses_no_commit`, and on real processes `the_word_covers_no_survivor_that_reboots_after_the_command_has_begun`.

## An independent check
By reading, the refusal holds. Survivors that were restored after the command had ended [still lost a commit](gate-skipped-members-after-a-reopening.md), [in two ways](newcomers-trusted-an-old-survivor.md), which are fixed.

# An operator's mistaken word that machines are off, or that no disk was restored, can lose commits

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
`fleet refound` gives up a log that three hosts still write behind a cut, if the operator says that their machines are off.
After the same word to `fleet reopen`, a host whose machine is rolled back commits with the members that were left out. Those commits are later set aside.
`fleet vouch`, `adopted_by` and `disks_are_never_restored` rest on such a word too.

## The cause
A host that is cut off looks like one that is off, to the survivors and often to the operator. A disk that was rolled back looks like one that lags.

## The fix
The commands [need most of the fleet, and shut the silent hosts out first](last-resort-behind-a-cut.md). That does not reach hosts behind a cut.
No survivor can do better, since it hears the same as if they were dead. The command would need evidence from outside, such as a power switch. That was not tried.

## Tests
`a_survivor_that_is_cut_off_with_the_operator_refuses_the_last_resort` and `a_ward_that_is_set_back_to_before_a_reopening_commits_nothing_with_those_left_out` are expected to fail.
The first asks only the survivor, and not the whole command. The other three words have no expected failure.

---
state: fixed
---
# With three replicas, a branch that gave way to a snapshot was dropped in silence, or mixed into the other

New.

Found by a story. Its fixer found the mix, with the same story.

## How it showed
A ward of three replicas [that is set back](set-back-with-an-odd-number-of-replicas.md) can commit one branch with each guardian. If the winner came as a snapshot, the other guardian dropped its commits and raised no alert.
If the second branch lost, the ward served a mix: the ledger of the first, with records of the second that it had kept or fetched.

## The cause
Only entries have checksums. A snapshot names a record by its server, LSN and term, and those are the same in both branches.

## The fix
A branch has not heard the other's guardian since the fork. So the ward *marks* its next batch whenever a guardian has acknowledged more. Each replica keeps with its ledger the *trail* of each guardian:
its last mark, and the checksums of up to 64 entries from there (`replica/store/trails.rs`). A log of the other branch either has a later mark, or ends within that trail, however long the winner has grown.
If a guardian returns from beyond its trail, the ward writes an entry for the mark at once.

A replica that is off the trails of a snapshot keeps its copy aside, raises the alert and is rebuilt. Fetched records come with their holder's trails, and are refused if those are of another branch.
Trails follow from the entries alone, so a replica that merely lags is never taken for a fork. [One narrow case](set-back-with-an-odd-number-of-replicas.md) stays silent.

## What it costs
Only in groups of three, unless `machines_are_never_set_back` is set: two bytes and one more copy in memory for most batches, and an entry when a guardian returns.
Snapshots and answers to fetches grow by some 50 bytes, and by up to 256 more for a guardian that rests or is away. The fields are optional, and a log without them is compared as before.

## Tests
`so_is_one_that_gives_way_to_a_snapshot`, which was expected to fail, `however_much_the_two_differ_in_length`, `a_guardian_of_three_that_had_long_been_away_keeps_its_branch_too`
and `a_ward_of_three_takes_no_record_from_the_branch_that_has_lost`. `a_guardian_of_three_that_only_lags_sets_nothing_aside` guards against false alerts.

## An independent check
On real processes a ward of three was twice started from one copy of its log and marker, and made 1 to 300 commits with each guardian. Its memory was not set back.
In 43 of 44 histories one whole branch was served and the alert was raised, and in the other the ward waited. The earlier build dropped a branch in silence in one of three.
Under load, 149 pauses, kills, lost disks and moves in fleets that mixed both builds set nothing aside.

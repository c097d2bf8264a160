# A machine that was set back can take a forgotten commit for an abort, and have a database undo its part

New. Open.

## How it showed
A server that has prepared on another machine can be told "aborted" of a commit, if its own machine is reverted to a snapshot from before that commit, and older than `outcome_retention_s`.
Its part is lost only if it had been unable to commit there in all that time.

## The cause
A prepared branch [needed no pledge](bug-set-back-host-undoes-an-outside-part.md), since it aborts only on what the birth group has logged. But it also aborts on "forgotten", which rests on its own host's word that it was in no doubt.

## The fix
Tried: in `Branch::obey`, hand the outside voters of a prepared branch that hears "forgotten" to `Pledges::tell`. The host forced before it gave its word, so one that has forgotten the word should get nothing forced.
The story below and all others then pass. It was taken out because a seed of the simulator failed. The trace points to the judge instead: a token went to two hosts, the one that redeemed it first refused for a full disk, and `judge_complaint` did not count it among the transaction's hosts.
Left to do: mend that judge, put the change back, and sweep.

## Tests
`a_host_that_was_set_back_does_not_take_a_forgotten_commit_for_an_abort` is expected to fail. It is a story in memory, with no database.

---
state: fixed
---
# A machine that was set back could take a forgotten commit for an abort, and have a database undo its part

New.
Found by the independent check of [another fix](set-back-host-undoes-an-outside-part.md).

## How it showed
A snapshot caught a host that had voted. The transaction committed, but its server could not reach its database, and after `outcome_retention_s` the birth group forgot the commit.
Then the machine was reverted. It asked, heard "forgotten", and told its server "aborted" before any replica had found it out.

## The cause
A prepared branch [needed no pledge](set-back-host-undoes-an-outside-part.md), since it aborts only on what the birth group has logged. But it also aborts on "forgotten", which rests on its own host's word that it was in no doubt.

## The fix
That abort is pledged too. The host forced an entry before it gave its word, so one that has forgotten the word can force nothing.

## What it costs
If the birth group has forgotten the transaction or is dissolved, such a server keeps its locks until its own host can force again.

## Tests
`a_host_that_was_set_back_does_not_take_a_forgotten_commit_for_an_abort`. It is a story in memory, with no database.

On the commit for which the fix was first written, seed 2199023257335 failed: a token went to two hosts, the one that redeemed it first refused for a full disk, and `judge_complaint` did not count it among the transaction's hosts.
That points to the judge, which has not been mended. The seed passes on later commits, but only because it takes another course there.

## An independent check
By reading, it is safe. That reading found the cost above.

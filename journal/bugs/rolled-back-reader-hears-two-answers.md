---
state: fixed
---
# An owner that only read could hear `committed`, and then `failure` after its machine was rolled back

Found by [the final check](../final-check-0.4.0.md#the-failures), in the audit's `reverts_in_two_copysets`. An independent reading then traced it: `ae1d4101` had taken out [an earlier fix](reverted-reader-hears-two-answers.md), and reversed its test.

## The cause
No log recorded a reader's commit, so that [no power loss could change its outcome](power-loss-erases-a-readers-commit.md). The second history lost its daemon, asked for the outcome, heard `no_effect`, and reported that as `failure`.

## The fix
A reader's commit marks its [receipt](../ids-and-outcomes.md#one-id-two-histories) as committed, and not its id. So the id is `no_effect` for ever, as before. The owner, which alone knows the receipt, asks for that too, and finds its commit.
The record is a `Decided` under the receipt's number, which 0.4.0 already understands. It takes the place of the checksum that a reader used to log.

Two cases have no mark: a plan, which is run again and then has its replies, and a rollback that is joined by a power loss of most replicas within a second. See [what is left](readers-mark-is-lost.md).

## What it costs
About ten more bytes of log and one bit of ledger for each reader. No record, force, packet or round trip.
The first form of the fix logged the mark beside the checksum, and the log forced it. A story about overload and the tests of costs caught both.

## Tests
`a_reader_that_is_rolled_back_never_hears_that_it_aborted_after_its_commit` is back, and asks as an owner does. Its reversed form stays, since what it says of the id is right. `a_reader_that_gets_no_answer_finds_its_commit_by_its_receipt` is in Rust and Python. The planted bug is `reader-is-unmarked`.

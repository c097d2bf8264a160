---
state: fixed
id: L8
---
# A Python server lost the write of a late call in a transaction that committed

L8.
Found by the independent reviews of `7223469`.

## How it showed
A server chose a read-only vote and awaited something before it returned. Another voter called it meanwhile, and it wrote. The owner heard "committed", and the write was gone.

## The cause
The daemon ignores a vote that a call has overtaken, and asks again. The package noticed such a call only while it was still running. Otherwise it told the server that the transaction had ended.

## The fix
A call marks its transaction's voter as overtaken when it arrives, and such a vote ends nothing. The Rust SDK never calls `end` for a vote.

## Tests
`test_a_vote_that_a_late_call_has_voided_ends_nothing`, which is the first reproducer with events in place of its pauses.

## An independent check
Its test fails with the fix taken out, and the first reproducer passes. By reading, a call that crosses the ballot loses nothing either.

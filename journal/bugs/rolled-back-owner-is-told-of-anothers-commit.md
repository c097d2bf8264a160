---
state: fixed
---
# An owner that is rolled back to before its first call is told that its new write has committed, and loses it

Found by an independent check of [another fix](rollback-repeats-an-id.md), which had caused it.

## How it showed
The transaction had committed before the rollback. Afterwards its owner wrote elsewhere, got the reply, and heard of that earlier commit.

## The cause
To save packets, the root no longer logged calls that it made before it had locks. We had taken the proof of the id to cover those, but a snapshot can fall after it.

## The fix
It logs every call again.

## Tests
`an_owner_that_is_rolled_back_to_before_its_first_call_is_shown_no_reply`.

---
state: fixed
---
# While a removed host awaited `fleet settle`, no host forgot any outcome

Found by reading the manual.

## How it showed
Every ledger grew by a bit for each transaction, and by eight milestones a day, until an operator settled the host.

## The cause
The operator needs the outcomes of what that host [left prepared](removal-forgets-a-commit-that-is-still-prepared.md). A ledger could only forget everything below one id, so those held up all later ones.

## The fix
A `Forget` record can except ranges of ids. Once all hosts have shown that they know of a removal, no new transaction can reach the removed host. So a birth host excepts the ids that it has given out by then, and forgets later ones as usual.

## What it costs
A new field in a record and in the ledger's image, written only under peer protocol 11. Up to two days of outcomes stay for each removal, until all removed hosts are settled.

## Tests
`what_was_born_after_a_removal_is_forgotten_although_that_host_is_unsettled`.

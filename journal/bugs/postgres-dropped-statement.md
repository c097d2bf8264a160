---
state: fixed
id: W8
---
# A dropped statement aborted nothing

W8.
Found by the independent reviews of `7223469`.

## How it showed
An HTTP handler gave up on a statement and answered 200. The transaction went on, unseen by the detector, so a cycle stood. If the statement then failed, its locks went, and the owner was shown a mix.

## The cause
Dropping only marked the part, and nothing looked at the mark before the vote.

## The fix
It quits at once.

## Tests
`a_request_that_drops_a_statement_aborts_at_once` replaces the three reproducers, each of which accepted an abort at that point and had nothing more to check after one.

## An independent check
Its test passed again, and reading the change found no way round it.

---
state: fixed
id: L13
---
# A removed host's commits stayed prepared in PostgreSQL, and its successor read past them

L13.
Found by the independent reviews of `7223469`.

## How it showed
A service's host died just after an acknowledgement, and was removed. The service was started on another host with the same database, and read the row as it was before the commit.

## The cause
The successor has a new identity, and ignored all entries but its own.

## The fix
A service does not start while another's entries are prepared in its database. The error names them, and says how to learn their outcomes and finish them.
It does not finish them itself: a name does not say which cluster its transaction belongs to, so the answer of this one might be about another.

## What it costs
The operator has to finish those entries.

## Tests
`a_service_that_moves_off_a_removed_host_does_not_pass_over_its_commits`, which now also follows the advice and reads the commit.

## An independent check
Its test passed again, and the advice is safe: once the outcome is no longer kept, the answer is "forgotten" and not "aborted". But [the operator was then left without one](postgres-stranded-commit-is-forgotten.md), which has been fixed since.

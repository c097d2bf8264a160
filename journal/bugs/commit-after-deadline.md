---
state: fixed
---
# A host that was behind committed a transaction after its deadline

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
On one core, two transactions committed over 100 ms after their deadlines.

## The cause
Only the watch looked at the deadline, and a host that had stalled read the request to commit first. With all votes in hand it decided at once.

## The fix
`request_commit` looks at the deadline too, also for a checkpoint.

## Tests
`a_request_to_commit_that_is_read_after_the_deadline_is_too_late`.

## An independent check
By reading only: the deadline is looked at before any round begins, and the owner hears `timeout`.

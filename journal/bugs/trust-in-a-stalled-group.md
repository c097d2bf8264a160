---
state: fixed
id: H19
---
# A restart waited for a birth host that ran on without a majority

H19.
Found by the independent reviews of `7223469`.

## How it showed
A birth host lost its majority while it was deciding a commit with host 4's redo. A minute later host 4 restarted, and all its stores stayed closed.

## The cause
The birth host could not answer the fence before that decision was forced. Host 4 had had a minute to withdraw its trust, but did so only when pings went unanswered.

## The fix
A host also withdraws its trust when a prepared branch has asked that group in vain. It logs its vote first, so its successor is in doubt about one transaction, and opens. A restart
in the two seconds or so before that still waits, since the redo may then be nowhere else.

## Tests
`a_birth_host_that_runs_on_with_a_decision_and_no_majority_keeps_no_store_closed`, which is the story that first showed it.

## An independent check
Its test fails without the fix. By reading, this withdrawal takes the same path as the others, which logs the standing votes first.

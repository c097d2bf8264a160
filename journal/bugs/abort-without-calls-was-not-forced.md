---
state: fixed
---
# After a rollback, an owner heard "aborted" for an id that had committed


## How it showed
An owner issued a token, and a snapshot was taken of its machine. The token was redeemed, and the transaction committed. After the revert nobody redeemed it, and the owner asked for a checkpoint.
The host then lost the lead of its group, and told the owner that the transaction had aborted.

## The cause
A root forces an abort before it refuses a commit, which a rolled-back machine cannot do. It skipped that force if it had called nobody, and counted the abort as forced. But the forgotten history had called somebody.

## The fix
Such a refusal now waits for a force too, and the owner hears "undecided" if none comes. A transaction that made no call and is only cancelled still costs nothing.
The story is `an_owner_whose_second_history_made_no_call_is_not_told_that_its_commit_aborted`.

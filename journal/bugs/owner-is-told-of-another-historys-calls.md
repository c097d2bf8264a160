---
state: fixed
---
# After a VM rollback and a power loss, an owner can be told that its calls committed when others did

Found in a model of the commit, and then played on the real core.

## How it showed
A snapshot is taken after a transaction's first call. The owner asks to commit, and the decision reaches the disks of two guardians of five. The machine is rolled back.
This time the owner makes a second call, which the other three guardians prove from memory, and asks to commit. The group loses power, and the first decision wins the election.
The owner asked for its outcome and heard of a commit, so `transact` returned success. The second call's write was lost.

## The cause
Both histories have the same id, and the question named nothing else.

## The fix
Each of an owner's calls draws a receipt, and a decision commits the last one beside the id. An owner that has to ask checks both, and says `unknown` if only the id has committed.
[The design](../ids-and-outcomes.md#one-id-two-histories) also shows why a question that has only the id cannot be answered better.

## Tests
`an_owner_is_not_given_the_commit_of_a_history_that_lacks_its_last_call`, `an_owner_is_not_given_the_commit_of_a_history_that_made_more_calls`, and the SDKs' tests of receipts. The planted bug is `receipt-unlogged`.

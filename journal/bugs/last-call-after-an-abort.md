---
state: fixed
---
# Last calls were still made after one of them had aborted the transaction

New.
Found by the independent check of [another fix](postgres-deferred-constraint-sees-a-mix.md).

## How it showed
Two servers wanted a [last call](postgres-deferred-constraint-sees-a-mix.md), and the host of the first was known to be down. The transaction aborted, and the second server was then called all the same.
On the birth host such a server never heard of the end again. And that host kept an entry for each such call for ever, so after 131,072 of them it would have refused every call.

## The cause
The root asked whether it was aborting before each last call. But a root never is: it ends at once.

## The fix
It asks whether it has ended.

## Tests
The story `no_last_call_is_made_for_a_transaction_that_another_has_aborted`. The simulator showed it when its servers were made to ask for last calls.

## An independent check
By reading only: a root that has ended makes no further last call, and the story asserts that neither server hears anything and that nothing is left.

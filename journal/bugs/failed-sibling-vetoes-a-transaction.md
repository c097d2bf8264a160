---
state: fixed
---
# A Python transaction is vetoed for the error of another under the same `gather`

Found by an independent check.

The search for unseen errors went on to whatever awaits the owner's own task. It now stops at that task, at no cost.

**Test.** `the_error_of_another_transaction_under_the_same_gather_vetoes_nothing`.

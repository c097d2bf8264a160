---
state: fixed
---
# A Python checkpoint commits without a call that lacks its `await`

Found by an independent check.

**How it showed.** An owner debited, forgot to await the credit, and checkpointed. The debit committed alone.

**Cause.** Only the commit and the hand-over looked for unawaited calls.

**Fix.** `_give_up`, which makes every last request, does so.

**Cost.** None.

**Test.** `a_checkpoint_does_not_commit_without_an_unawaited_call`.

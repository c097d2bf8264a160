---
state: fixed
---
# A Java snapshot that reads through a future does not add the store that it lacks

Found by an independent check.

**How it showed.** The veto came out of `snapshot` within a `CompletionException`, where the work should have run again.

**Cause.** The lacking store was looked for only in an `AbortedException` that the work had thrown as it was.

**Fix.** It is looked for in the transaction's own abort, whatever the work has thrown.

**Test.** `snapshotFindsTheStoreThatItLacksAlthoughItsFutureWrapsTheVeto`.

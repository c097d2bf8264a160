---
state: fixed
---
# Java jobs that resume a transaction lose an update

Found by an independent check. Two pipelines each read a key in one job, and wrote it back in the next.

**Cause.** `resume` made any thread the transaction's own, so all jobs were one flow.

**Fix.** Only the thread that began the transaction is its own. On any other, each `resume` begins a new flow. Synchronizations run in the first flow, on whichever thread commits.

**Cost.** A program that hands a transaction from thread to thread needs `shared` to go on with the same keys.

**Test.** `eachResumptionOnAnotherThreadIsOneNewFlow`.

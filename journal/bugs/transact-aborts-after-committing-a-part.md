---
state: fixed
---
# Work under `transact` checkpoints, and is then called aborted or runs again

Found by an independent check.

**How it showed.** Python raised a plain `Timeout` with half the work in. The Node and Go clients ran all of it again.

**Cause.** Nothing refused the checkpoint.

**Fix.** All three refuse it.

**Cost.** Such Python work must use a `with` block.

**Test.** `work_that_may_be_retried_cannot_checkpoint`, `the_node_client_commits_nothing_that_it_has_lost_track_of`, `TestNothingCommitsEarlyOrAfterAProxysError`.

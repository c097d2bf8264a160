---
state: fixed
---
# After a restart, the gateway calls a reader aborted that it had called committed

Found by an independent check.

**How it showed.** The same `commit` got 200 and then `aborted`.

**Cause.** No disk records a reader's commit.

**Fix.** The answer is `unchanged`, which says what is known. A record would cost each reader a force.

**Cost.** Old copies of the example clients take that for unknown, and do not retry.

**Test.** `a_reader_that_has_committed_is_not_called_aborted_by_the_next_gateway`.

---
state: fixed
---
# Parallel parts that each check a key and then increment it are vetoed even under `transact`

Found by an independent check of [a fix](parallel-tasks-race-between-their-calls.md), which had caused it.

**Cause.** Only the owner's own calls or tasks went one by one in the retry. Handlers that fan out never heard of it, and threads took turns only for single calls.

**Fix.** The retry has a mark that reaches every handler. A thread or a pool's job keeps its turn until it is over.

**Cost.** Owners in Java, at the gateway or outside `transact` get no such retry. Tasks that share one reading of a key, and write it in turn, are still vetoed.

**Tests.** `a_handlers_calls_that_have_raced_go_one_by_one_in_the_retry`, `test_a_handlers_tasks_that_have_raced_go_one_by_one_in_the_retry`, `test_transact_runs_threads_that_have_raced_one_by_one`.

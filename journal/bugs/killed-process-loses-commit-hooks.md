---
state: open
kind: wrong answer
note: >
  That goes for Django's `on_commit` and SQLAlchemy's `after_commit`. For work that must follow a commit, write a row that a job picks up.
---
# A process that is killed loses its commit hooks, although their transaction commits

It was a known limit, and an independent check showed it with SIGKILL between a response and the owner's commit.

**Cause.** A hook is a closure, which lives only in its process's memory.

**What a fix could do.** The process could join the transaction as a server, so that its death before the vote would abort it. That costs a participant for each such call, and a death between the vote and the hook would still lose it, as in Django alone. Only a stored message closes that gap, and a closure cannot be stored. [SIGTERM waits](sigterm-loses-commit-hooks.md).

**Expected failure.** `test_no_transaction_commits_without_the_hooks_of_a_process_that_was_killed`.

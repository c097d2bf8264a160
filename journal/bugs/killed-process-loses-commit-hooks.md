---
state: open
kind: wrong answer
note: >
  That goes for Django's `on_commit` and SQLAlchemy's `after_commit`. For work that must follow a commit, write a row that a job picks up.
---
# A process that is killed loses its commit hooks, although their transaction commits

It was a known limit, and an independent check showed it with SIGKILL between a response and the owner's commit.

**Cause.** A hook is a closure, which lives only in its process's memory.

**Why no whole fix exists.** The hook must not run before the decision, and the decision cannot be taken back. So a process that is killed just after it has lost a hook of a commit, as in Django alone. Only a stored message closes that gap, and a closure cannot be stored. [SIGTERM waits](sigterm-loses-commit-hooks.md).

**What would narrow it.** The gap could begin at the vote, and not at the response, if the process's death aborted the transaction until then. The process could join as a server, or keep a session at the proxy that the vote checks. Either needs a new message between the package and the proxy, and would abort transactions that a worker's restart now leaves alone. Neither was built.

**Expected failure.** `test_no_transaction_commits_without_the_hooks_of_a_process_that_was_killed`.

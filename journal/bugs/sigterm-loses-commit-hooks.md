---
state: fixed
---
# SIGTERM lost Django's `on_commit` hooks, although their transaction committed

It was a known limit, and an independent check showed it with uvicorn, which got the signal between a response and the owner's commit.

**Cause.** Only `atexit` waited for held hooks. Once uvicorn has stopped serving, it restores the signal's default action and raises it, so `atexit` never runs. A server with no handler ends in the same way. And the wait was only 10 s, which a transaction may outlast.

**Fix.** Where SIGTERM has its default action, a handler first waits for the hooks, for up to 10 minutes. uvicorn may load the application after it has saved the old action, so `signal.raise_signal` installs that handler too. A call that brings hooks during the wait is vetoed.

**Cost.** An exit takes as long as its slowest transaction. [SIGKILL still loses hooks](killed-process-loses-commit-hooks.md), as it does in Django alone: they are closures, which cannot be stored.

**Tests.** `test_sigterm_waits_for_hooks_whose_transaction_has_yet_to_commit`.

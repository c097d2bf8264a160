---
state: fixed
---
# Django runs its `on_commit` hooks for joined work that then aborts

Found by an independent check. Nothing was charged, and the invoice was sent.

**Cause.** Django takes the `COMMIT` that ends a call through the PostgreSQL proxy for the real one.

**Fix.** Django joins through [`amalgam.django`](../joined-blocks.md#django), which holds the hooks until the outcome is known. If the program runs `SELECT amalgam_join` itself, `_django_guard.py` notices that, and holds the hooks in the same way. It is loaded by `amalgam.django`, and by any transaction in a process that has Django. A process that runs none of our code stays unprotected: the proxy cannot see its hooks, or tell it from any other client of psycopg.

**Tests.** `test_hooks_run_after_the_commit_and_never_after_an_abort`, `test_hooks_of_a_join_by_hand_run_only_once_their_owner_has_committed`, and the others in `test_django.py`.

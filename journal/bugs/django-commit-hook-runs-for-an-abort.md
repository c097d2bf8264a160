---
state: fixed
---
# Django runs its `on_commit` hooks for joined work that then aborts

Found by an independent check. Nothing was charged, and the invoice was sent.

**Cause.** Django takes the `COMMIT` that ends a call through the PostgreSQL proxy for the real one.

**Fix.** Django joins through [`amalgam.django`](../joined-blocks.md#django), which holds the hooks until the outcome is known. A program that still runs `SELECT amalgam_join` itself is not protected: the proxy cannot see its hooks.

**Tests.** `test_hooks_run_after_the_commit_and_never_after_an_abort`, and the others in `test_django.py`.

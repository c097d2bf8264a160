---
state: fixed
---
# Django's `on_commit` hooks are dropped without a word if their transaction commits and has only read

Found by an independent check.

**Cause.** Hooks run if `resolve` says that the transaction took effect, which it [no longer says of a reader](../ids-and-outcomes.md#readers). The helper meant to count as a writer by asking for `pg_current_xact_id()`. That never worked: the adapter runs such a statement in a savepoint, and looks for the savepoint's id.

**Fix.** The helper writes an empty, transactional message for logical decoding. The adapter counts that as a write, and it needs no table, lock or grant. Its price is that a reader of the WAL may see the message.

**Test.** The case `reads` of `test_hooks_run_after_the_commit_and_never_after_an_abort`.

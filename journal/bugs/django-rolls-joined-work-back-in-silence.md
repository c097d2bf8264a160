---
state: fixed
---
# With `ATOMIC_REQUESTS`, a transaction commits without the work that Django has rolled back

Found by an independent check. A view caught an `IntegrityError` and returned 200. Its debit was gone, and the owner heard that all had committed.

**Cause.** The mark for rollback was read at the end of the call. By then the `atomic` block had rolled back to its savepoint, and cleared the mark.

**Fix.** `_django_rollbacks.py` watches the joined connection. A success is vetoed if any `atomic` block has rolled back although it neither raised nor was asked to, if the mark is set as the view returns, or if anything rolls back past the view after that. The last covers a decorator around `@joined` that fails.

**Cost.** A view that catches a database error inside an `atomic` block, against Django's own advice, is vetoed even if that block did nothing else.

**Test.** `test_work_that_django_has_rolled_back_in_silence_is_no_success`.

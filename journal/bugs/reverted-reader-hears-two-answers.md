# A reader whose machine is rolled back can hear `committed`, and then `failure` for the same transaction

Found by the audit, which then excused it. Open.

## How it showed
The snapshot is taken during a transaction that only reads. Its owner is told that it committed. After the rollback it asks to commit again, and is told of a failure. No data differs.

## The cause
No log records a reader's commit, so nothing can give the first answer again.

## The fix
None was tried. It would take a force for each reader.

## Tests
The audit reports it when a resident owner meets it, which is by chance. `a_reader_that_is_rolled_back_never_hears_that_it_aborted_after_its_commit` is expected to fail. It gets the second answer by asking for the outcome.

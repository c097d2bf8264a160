# Parallel calls of one transaction can each read a key that the other then writes, and both commit

Found by an independent check. Open.

No update is lost, but a rule across two keys can break. The store checks only a write to a key that the same call has read. Checking all of a call's reads would also veto a handler whose nested call changes what it has read, since the store is not told which calls are nested.

`test_parallel_calls_that_each_read_what_the_other_writes_do_not_both_commit` is expected to fail.

---
state: fixed
id: W2
---
# SQL that ran after the response committed in part

W2.
Found by the independent reviews of `7223469`.

## How it showed
A task of an HTTP handler moved money after the response had gone. The owner committed between its two statements, so the debit stayed and the credit was refused.

## The cause
`Sql` refused a statement only once the vote had begun.

## The fix
A statement that begins after its call has returned aborts the transaction. So does one that is still running then, which could also have made a false victim.

## Tests
`work_after_the_response_does_not_commit_in_part`, the first reproducer, and `a_statement_that_is_still_running_when_its_call_returns_aborts`.

## An independent check
Its test passed again, and reading the change found no way round it.

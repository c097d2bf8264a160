---
state: fixed
id: W2
---
# Half a call committed after a refused `ROLLBACK`

W2.
Found by the independent reviews of `7223469`.

## How it showed
A handler wrote, ran `ROLLBACK` or `ROLLBACK TO SAVEPOINT`, and ignored the error. The write committed.

## The cause
The adapter's own refusals returned an error, and did not abort.

## The fix
Every error of `Sql` goes through one function, which dooms the part and quits.

## Tests
Two more cases of `no_handler_commits_half_a_call`, which are the first reproducer.

## An independent check
Its test passed again, and reading the change found no way round it.

---
state: fixed
id: L10
---
# `SET LOCAL ROLE` left a commit half applied, and the service dead for good

L10.
Found by the independent reviews of `7223469`.

## How it showed
A handler took another role and wrote. The owner heard "committed", but the entry stayed prepared, every later statement failed, and the service could not start again.

## The cause
Only the role that prepared a transaction may finish it, and that was the handler's.

## The fix
The adapter does all its own work in the login role, and goes back to that before it prepares. Deferred constraints are checked first, in the handler's role.
For an entry that was left in another role, the janitor takes that role.

## Tests
`a_commit_under_a_local_role_is_applied`, which now also demands the commit, and `what_was_left_prepared_in_another_role_of_ours_is_finished`.

## An independent check
Its test passed again, and reading the change found no way round it.

---
state: fixed
id: W15
---
# A full queue at `Sql::lock` could end as a veto

W15.
Found by the independent reviews of `7223469`.

## How it showed
A handler turned the error into a gRPC status. The owner heard `vetoed`, and did not try again.

## The cause
`Sql::lock` left it to the handler to pass the reason on.

## The fix
It quits with that reason, as a statement does.

## Tests
`a_full_queue_for_a_name_is_overload_whatever_the_handler_answers`, the first reproducer.

## An independent check
Its test passed again, and reading the change found no way round it.

# Tests that changed with the fixes to Django and SQLAlchemy

| test | the change | why |
| --- | --- | --- |
| `test_hooks_whose_outcome_is_unknown_are_dropped_and_named` | Its script sets `_PATIENCE_S` in `_hooks`, to the same values | The constant has moved there from `django.py` |
| All in `test_django.py` | Their site has two more aliases, two more views, a log file and a third row | New tests use those. No old assertion has changed |
| `test_a_handler_is_refused_at_the_proxy_but_not_at_a_database_of_its_own` | Now `test_a_handler_is_refused_but_at_a_database_whose_writes_it_can_undo`. A server with its own state takes the store's place, and the store is refused | It asserted that a store's handler may make [a write that no abort undoes](bugs/asgi-request-writes-without-joining.md) |

## A second reading
An independent reader compared the first two rows with the changes to the tests, and found each test as strict as before. The third row is that reader's own change.

# Tests that changed with the fixes to Django and SQLAlchemy

| test | the change | why |
| --- | --- | --- |
| `test_hooks_whose_outcome_is_unknown_are_dropped_and_named` | Its script sets `_PATIENCE_S` in `_hooks`, to the same values | The constant has moved there from `django.py` |
| All in `test_django.py` | Their site has two more aliases, two more views, a log file and a third row | New tests use those. No old assertion has changed |

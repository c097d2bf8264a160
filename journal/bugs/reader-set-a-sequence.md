---
state: fixed
---
# A read-only call could set a sequence, if its statement reset the read-only mode

Before version 16, PostgreSQL lets `RESET transaction_read_only` or `set_config('transaction_read_only', NULL, ..)` end that mode within a statement. The adapter notices a write to a row afterwards, and vetoes it.
But `setval` and `nextval` outlast any abort. Found by an independent check through the proxy.

Such a statement is now vetoed before it runs. The test is `a_reader_changes_nothing_by_any_statement`. The adapter sees only the statement's text, so [the manual](../../docs/security.md#who-may-call-a-service) names stored code and dynamic SQL as a bound.

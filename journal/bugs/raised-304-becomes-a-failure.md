---
state: fixed
---
# If a Python HTTP client raises for a handler's 304, the transaction aborts as `failure`, and is retried

Found by an independent check.

It has the cause, the fix and the test of [a foreign 404 in an exception](raising-client-passes-a-foreign-404.md).

---
state: fixed
---
# A statement through the PostgreSQL proxy could get 0A000, and not 40001, when its transaction aborted elsewhere

Found by an independent check.

It was seen once, under load. By reading: the abort ends the call while the statement runs, which the adapter takes for SQL after a call's return. The proxy now reports that as the abort which it is.

It was not reproduced, and has no test: the statement must end between the call's end and the transaction's.

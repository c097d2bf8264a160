---
state: open
kind: delay
---
# On a busy machine, plans with very short deadlines can end as `unknown` or `failure`, and not as `timeout`

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Not traced. An SDK treats its own deadline during a commit as a lost answer, which may be the cause.

## Tests
None yet.

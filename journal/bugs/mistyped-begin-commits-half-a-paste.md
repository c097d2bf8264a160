---
state: fixed
---
# A paste that starts with a mistyped `begin` runs each call alone

Found by an independent check.

**How it showed.** After `BEGIN` the shell printed an error, and committed each later call by itself.

**Cause.** A failed line stopped the lines typed after it only if a transaction was open.

**Fix.** A line that is no command stops them too, until `begin`, `commit` or `abort`. Lines that arrive only after the error is shown count as typed by hand, and still run.

**Test.** `lines_that_were_pasted_for_a_transaction_do_not_commit_without_one_that_failed`.

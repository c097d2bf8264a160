---
state: fixed
---
# The shell commits the rest of a pasted transaction after its first call has failed

Found by an independent check.

**How it showed.** At a terminal, the debit aborted, and the credit then ran in a transaction of its own. After a rejected debit, the pasted `commit` committed the credit.

**Cause.** The shell forgot a transaction at its abort, and took later lines for a person's answer to the error.

**Fix.** After an abort, or a failed `begin`, `checkpoint` or `take-over`, it refuses calls until `commit`, `abort` or `begin`. Any other error does the same if further lines have already been typed.

**Cost.** None.

**Test.** `lines_that_were_pasted_for_a_transaction_do_not_commit_without_one_that_failed`.

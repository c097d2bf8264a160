---
state: fixed
---
# A paste that starts with a mistyped `begin` runs each call alone

Found by an independent check.

**How it showed.** After `BEGIN` the shell printed an error, and committed each later call by itself.

**Cause.** A failed line stopped the lines typed after it only if a transaction was open. The first fix stopped them only if they had already arrived, so the rest of a slow paste still committed.

**Fix.** The shell no longer guesses by timing who typed a line. Any line that fails in a transaction, and any line that is no command, stops all calls, and `commit` then aborts. Whoever has seen a rejection and wants to go on types `continue`, which no paste holds by accident. A first draft aborted at once, and so lost that choice.

**Cost.** At a terminal, one more word after a typo or a rejection.

**Test.** `lines_that_were_pasted_for_a_transaction_do_not_commit_without_one_that_failed`, `the_rest_of_a_paste_does_not_commit_if_it_comes_only_after_the_error`.

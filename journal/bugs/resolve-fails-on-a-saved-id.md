---
state: fixed
---
# Python's `resolve` fails on an id that was saved as text

Found by an independent check.

**How it showed.** It raised `AttributeError`.

**Cause.** It took only a `TxnId`.

**Fix.** It takes text too.

**Cost.** None.

**Test.** `an_id_that_was_saved_as_text_can_be_resolved`.

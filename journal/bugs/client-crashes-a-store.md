---
state: fixed
---
# A client crashes a store by acknowledging events that do not exist yet

Found by an independent check.

**How it showed.** The next `publish` found its key locked, and failed an assertion.

**Cause.** An acknowledgement locked any position.

**Fix.** It skips positions without a committed event. A reserved key that is taken now dooms the transaction, in place of the assertion.

**Cost.** None.

**Test.** `acknowledging_an_event_before_it_exists_does_not_hinder_its_publisher`.

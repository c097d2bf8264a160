---
state: fixed
---
# Work that an operator has aborted runs again if its owner wakes after the deadline

Found by an independent check.

**How it showed.** The owner heard `timeout`, retried and committed.

**Cause.** Past their own deadline the SDKs made that reason up.

**Fix.** They first ask the daemon.

**Cost.** Up to a second more, if the daemon is silent.

**Test.** `an_operators_abort_is_still_a_veto_after_the_deadline`, `an_operators_abort_is_not_retried_after_the_deadline`.

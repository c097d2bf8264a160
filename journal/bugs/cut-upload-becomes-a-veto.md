---
state: fixed
---
# An upload to a Python service that breaks off is a veto

Found by an independent check.

**How it showed.** `transact` did not retry.

**Cause.** The framework's exception passed for a crashed handler.

**Fix.** After the client has gone, that is a failure.

**Cost.** None.

**Test.** `an_upload_that_breaks_off_is_a_failure`.

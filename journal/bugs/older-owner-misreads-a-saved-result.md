---
state: fixed
---
# During an upgrade, an owner of the earlier release misreads an idempotent request's result

Found by an independent check.

The fix for large results saved every result in a new form, so `b"42"` came back as 42. The old form is now used whenever it fits.

**Test.** `an_owner_of_the_earlier_release_can_read_a_result`.

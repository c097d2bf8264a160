---
state: fixed
---
# A store of 0.3.0 lets a newer owner overwrite what its own task has just changed

Found by an independent check.

**Cause.** Such a store guards a read only if its call has a number in `tasks`. On 0.3.0's SDK an owner took one as soon as a task or job of its own was running. The first [flow](../flows.md) never had a label, so during an upgrade an update was lost that had been caught before.

**Fix.** In Python the first flow has a label from the first call that it creates while a task or job of its own is running. An owner without one still sends none. A label on every call would have been simpler, but would cost each transaction.

**Test.** `test_an_owner_beside_its_child_has_a_label_as_a_store_of_0_3_0_needs`.

**Since then** the label and its test are gone. Fleets now upgrade from 0.4.0, whose stores do not need it.

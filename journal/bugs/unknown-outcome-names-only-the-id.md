---
state: fixed
---
# After a rollback, what Python's `OutcomeUnknown` gave an owner to keep resolved to another history's commit

Found by an independent check of [saved receipts](saved-id-names-another-historys-commit.md).

**How it showed.** A daemon and an owner were set back to the middle of a transaction, whose first history had made one more call and committed. The second got `OutcomeUnknown`, kept `.txn` as the manual said, and asked on another host. It heard `True`.

**Cause.** The error had only the id. The receipt stayed in the owner's own `Host`.

**Fix.** The error has `.receipt`, its message shows that, and the manual says to keep it. In Rust and Java the error still has the id, and the manual now says that only the owner's own connection may resolve that.

**Cost.** None.

**Test.** `test_an_unknown_outcome_names_the_owners_calls_and_not_only_its_id`.

---
state: fixed
---
# Java's recovery rolls a prepared branch back when its outcome is forgotten

Known from reading the code, and reproduced by its test.

**How it showed.** A committed branch that came back as prepared after a day, as from a restore, was rolled back in silence.

**Cause.** Forgotten was taken for aborted.

**Fix.** It is rolled back only if it is a pool's, and that database has every receipt and step that the log knows of. That proves that it never committed. Any other stays prepared, with an error in the log.

**Cost.** An operator must finish an enlisted branch whose program died before its vote and stayed down for a day.

**Tests.** `branchWithForgottenOutcomeIsRolledBackOnlyOnProof`.

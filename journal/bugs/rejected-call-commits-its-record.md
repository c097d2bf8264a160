---
state: fixed
---
# A server with its own state commits what it did before it rejected a call

Found by an independent check.

**How it showed.** A handler logged a debit and then rejected. The owner caught that and committed, and the debit stood.

**Cause.** The SDKs knew only of a store's writes and of nested calls. Rust's `may_reject` said yes by default, and Python had none.

**Fix.** A record that is written for the transaction during a call makes its rejection a veto. That alone would miss changes in memory, so `may_reject` also says no by default, in both SDKs.

**Cost.** A server that wants its callers to go on after a rejection must now say so.

**Test.** `a_rejection_is_a_veto_unless_the_server_allows_it_and_has_logged_nothing`.

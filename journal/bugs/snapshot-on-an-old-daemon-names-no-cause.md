---
state: fixed
---
# A snapshot on a daemon of 0.3.0 did not say why it failed

New in 0.4.0. Found by an independent check, with the audit's `upgrade_beside_plans_and_snapshots`.

**How it showed.** In the middle of an upgrade, an owner on a host of 0.3.0 heard "this store knows no such request". A snapshot that named no store would have run as an ordinary transaction.

**Cause.** That daemon ignores `is_snapshot`, and the SDKs left it to the stores to notice.

**Fix.** They refuse unless the daemon's `Welcome` is one of 0.4.0.

**Tests.** `a_daemon_that_knows_no_snapshots_is_named_as_the_cause`, in Rust and Python.

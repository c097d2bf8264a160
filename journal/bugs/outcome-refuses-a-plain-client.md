---
state: fixed
---
# `amalgam outcome` now refuses to tell a client of an abort, unless that user is also an inspector

Found by an independent check.

**Kind:** other: a regression from the fix that calls a commit unknown after the last resort.

**Promise:** a process that asks for any transaction's outcome is told. `amalgam outcome` resolves an `unknown`.

**Steps:** a user is in `access.clients` only. `amalgam outcome` of a committed transaction says "committed". Of an aborted one it exits with 2: "the daemon refuses: user 65534 is not among access.inspectors".

**Repeated:** 3 of 3 runs. **Control:** an inspector is told "aborted, or changed nothing". So is the plain client, by the previous release's command at the same daemon.

**Cause:** `Probe::may_have_lost` (`crates/daemon/src/probe.rs`) gets the given-up terms by `AskStatus`, for which `guard/judge.rs` wants the right to inspect. They should come with the answer to `AskOutcome`.

**The fix:** that answer now says whether the commit may be lost, and the command asks for no status.

**Test:** `really_different_users_get_only_what_they_are_given`, which needs root.

---
state: fixed
---
# Beside a synchronous standby, a Java transaction that asks PostgreSQL for its debugging lines never commits

Seen once by an independent check, and reproduced by its test.

**How it showed.** After `SET client_min_messages = debug5`, the commit aborted as `failure`: "no standby is known to have it".

**Cause.** [The check for a cancelled wait](java-vote-that-no-standby-has.md) took any message for the warning. The driver gives all messages as warnings, and `BEGIN` sends some before they can be turned off.

**Fix.** Messages with SQLSTATE 00000 are passed over. No warning has that. It costs nothing.

**Test.** `linesForDebuggingFailNoCommitBesideStandby`.

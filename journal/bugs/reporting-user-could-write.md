---
state: fixed
---
# A client that was admitted for reports could write through any service

`[access]` said only who may connect, and a handler was not told who called. Found by an independent trial.
[Lists of callers and read-only calls](../who-may-call.md) close it. The tests are in `crates/cli/tests/sdk/rights.rs`.

---
state: fixed
---
# After a restore, a rescue or the last resort, the SDKs call a lost commit aborted

Found by reading the code.

**Cause.** Only `amalgam outcome` read `may_be_lost` and the cluster's first term.

**Fix.** `resolve` gives the unknown outcome in Rust, Python and Java, as does the gateway's `commit`. `Host::outcome`, the shell and the gateway's `outcomes` say `forgotten`. A server that must finish its part as the cluster did asks `Host::verdict`.

**Cost.** The same is said of an earlier transaction that truly aborted.

**Test.** `a_commit_that_may_have_been_lost_is_not_called_aborted`, in Rust and in Python, against a mock daemon.

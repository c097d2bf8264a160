---
state: fixed
---
# An endless stream of events beside a dependency's transaction sends nothing, and never fails

Found by an independent check of [the held response](owning-dependency-answers-before-its-commit.md), which caused it. No release had it. A dependency read a key, and the endpoint then sent server-sent events. The client got no headers, and the log said nothing until the client had left.

**Cause.** The stream waited for the commit, and the commit for the stream's end. Only 16 MiB of events would have broken that cycle.

**Fix.** The first piece of a held stream that comes after the transaction's deadline raises `Timeout`, which names the way out. That transaction could not have committed anyway.

To let events pass would keep such a program working. But a client takes an event such as "done" for a success, and the package cannot tell that from a mere tick.

**Cost.** The client hears of it only after the deadline. A stream that has gone silent still waits, as does its client.

**Test.** `test_an_endless_stream_that_waits_for_a_commit_is_refused`.

---
state: fixed
---
# A reply or commit at the gateway overtakes a request whose body is still arriving

Found by an independent check.

**How it showed.** A handler replied without awaiting a large `put`, and the rest committed. A slow upload also counted as idleness.

**Cause.** A request counted only once its body had been read.

**Fix.** It counts from its head on. A reply, commit, checkpoint or hand-over vetoes while one is arriving.

**Cost.** None.

**Test.** `neither_a_reply_nor_a_commit_overtakes_an_upload`.

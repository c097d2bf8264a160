---
state: fixed
---
# A plain read after `get_for_update` lets parallel calls both append to an outdated value

Found by an independent check.

**How it showed.** Two calls of one transaction sold the same seat, if each also asked for the list's size.

**Cause.** The store kept only a call's latest read of a key.

**Fix.** It also keeps the time of the latest read for update, and judges `add` and `append` by that.

**Cost.** Eight more bytes for each key read. A call whose read for update is outdated must repeat it; a plain read will not do.

**Test.** `a_plain_read_does_not_hide_a_read_for_update`.

---
state: fixed
---
# `relay --drain` exits with 0 and leaves a committed event behind

Found by an independent check.

**How it showed.** The outcome reached the store after the owner.

**Cause.** A fetch saw only what was applied.

**Fix.** An empty fetch names the open publishers, and the reader asks for their outcomes. Waiting for their locks would have held a drain up behind any open transaction.

**Cost.** An idle relay makes one question for each open publisher, and a call to each of their hosts.

**Test.** `a_fetch_finds_an_event_whose_commit_has_yet_to_reach_the_store`.

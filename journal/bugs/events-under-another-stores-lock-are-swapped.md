---
state: fixed
---
# Events that were published under one exclusive lock are delivered out of order if that lock is in another host's store

Found by an independent check.

**Kind:** wrong answer. It takes a few lost packets.

**Promise:** events keep their order "if they were published under the same exclusive lock" (docs/guide.md). The guide does not say that the lock must be in the store that has the events.

**Steps:** each transaction takes the next number with `get_for_update` and `put` on host 1, and then publishes it in a store on host 2, where `amalgam relay` runs. Packets from host 0 to host 2 are lost for about 0.2 s while an owner on host 0 commits. Once that is acknowledged, an owner on host 1 does the same work. The relay delivers 2 before 1.

**Repeated:** 2 of 2 runs, in 4 and 6 of 10 pairs. **Control:** none of 10 pairs is swapped with no loss, and none with the same loss if the lock is in the events' own store (`SAME=1`).

**Cause:** the store with the lock hears of the first commit before the store with the event does. `fetch` in `crates/sdk/src/store/machine/events.rs` returns the committed events even if an earlier position still awaits its outcome. It names such publishers only when it has found no event, so `Topic::fetch` asks for their outcomes only then.

**Fix:** the store names every unfinished publisher that comes before the last event of a fetch, and `Topic::fetch` asks for their outcomes. If one has committed it reads again, but no further than the first time, so a busy topic cannot keep it waiting.

**Cost:** a question for each such publisher in each fetch. Later events wait while the outcome of an earlier publisher cannot be learned.

**Test:** `no_event_passes_one_whose_commit_has_yet_to_reach_the_store`, which got "ba" before.

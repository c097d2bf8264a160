---
state: fixed
---
# A snapshot shows a topic's present events beside earlier values

**How it showed.** `Topic::fetch` in a snapshot gave an event that was published after it had begun. `acknowledge` was vetoed, but only after it had claimed the topic for 5 s.

**Cause.** Events are read from the store's present values.

**Fix.** Both veto a snapshot. To read events from its version would not do: a publisher takes no lock, so it meets no pause, and the store cannot tell on which side of the snapshot it is.

**Cost.** A report cannot list the events that wait.

**Tests.** `a_snapshot_may_neither_read_events_nor_claim_their_topic`.

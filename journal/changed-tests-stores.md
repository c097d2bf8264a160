# Tests that changed with the fixes to stores, the relay and the gateway

| test | change | why |
| --- | --- | --- |
| `a_large_value_keeps_its_lock` | replaced by `a_taker_sees_the_pieces_of_a_large_value_and_names_those_ahead_of_its_append` | It asserted the exception that caused [two](bugs/snapshot-has-an-append-before-its-reader.md) [bugs](bugs/append-after-a-vetoed-one-is-dropped.md). The new one checks what a taker sees, whom it names, that an ordinary reader waits, and the value after a restart |
| `an_event_is_deleted_although_a_busy_stream_is_always_emptied_after_its_window`, an expected failure, and `an_event_that_is_always_consumed_after_the_window_for_duplicates_is_deleted` | replaced by `a_stream_that_may_drop_a_message_and_forget_its_id_before_a_sync_is_refused` | Both use a window of 1 s with a sync of an hour, which [is now refused](bugs/relay-repeats-for-a-periodic-consumer.md). The second passed by a proof that assumed a disk loses only a tail |
| `work_queue()` in `sdk/jetstream.rs`, `events_come_again_if_a_work_queue_has_lost_them_…`, `a_repeat_that_gets_no_number_…` | a longer `duplicate_window` | The same refusal. Their steps and assertions are unchanged |
| `a_drain_that_comes_too_late_for_a_proof_…`, `more_events_than_can_be_repeated_…` | a sync of 3 s with a window of 4, and of 2 s with 3 | The same. The first drain still outlasts the window, and 100 repeats still take longer than it |
| the simulator's judge of reasons, in `truth/fates.rs` | also accepts a `timeout` of a plan with a proved id, from 3 s after its begin | A plan [now gives up](bugs/plan-stays-undecided-after-its-last-reply.md) on an owner that is paused for that long, as in seed 76563392689335257. The judge does not know when a root has read a request, so it counts from the begin. A plan without a proved id gets no such allowance: three seeds showed that the first draft timed those out too, and the planner was mended |
| the conformance driver for the shell, `drivers/shell.py` | types `continue` after an error | The shell [no longer guesses](bugs/mistyped-begin-commits-half-a-paste.md) that a late line was typed by hand. The cases are unchanged |

## The second reader's verdict
An independent check read each change above against `ba30739e`, and found no other test of these areas changed but for its helpers.

- **The large value.** The old test asserted the bug, and the new one demands more.
- **The relay.** As strict, for the streams that are still admitted. Each changed test has its stream on another server, so a consumed event is still deleted only with a proof, however short the sync. One passing test went with its feature: a stream with a short window worked in 0.4.0, and is now refused.
- **The shell's driver.** As strict. It types `continue` only after a rejection or a refusal.
- **The simulator's judge.** It was weaker than the rule, since it also accepted a plan that timed out after 3 s while a call still waited for a lock. It now counts from the last reply of a handler, and only if no other is at work. With the limit cut to 10 ms, so that many plans met it, the new judge accused none wrongly.

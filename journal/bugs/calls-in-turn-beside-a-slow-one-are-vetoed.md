---
state: fixed
---
# Calls that are made in turn are vetoed as parallel if a third is outstanding meanwhile

Found by an independent check. Their handlers changed one key at a further server.

**Cause.** A batch lasts until its flow has no call outstanding, and all of its calls counted as overlapping.

**Fix.** Each call says [which calls of its batch had returned](../flows.md#labels).

**Cost.** One to eight labels more for such a call. Beyond about 200 calls that return in disorder, the oldest count as outstanding.

**Test.** `test_calls_in_turn_commit_beside_a_slow_one` and `the_handlers_of_two_calls_clash_exactly_if_those_have_overlapped`.

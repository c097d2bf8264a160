---
state: fixed
id: L6
---
# A lost last page took many commits with it in silence, even after a clean stop

L6.
Found by the independent reviews of `7223469`.

## How it showed
The last written page of a stopped host's log read as zeros. The log passed as sound, and 23 confirmed commits were gone. With four replicas, a reopening from such a survivor made the loss final.

## The cause
Only later headers showed that a frame had been durable, and those of the last commits were all on the same page.

## The fix
The label of a spare names the durable end, 250 ms after a force and before a clean stop ends. A log that ends sooner is damaged. So a host without guardians refuses to start, and any other knows that its disk is lost, and is no survivor.

What was written in the last 250 ms before a crash is not covered by that, but on a host with guardians it is [by its mirror](damaged-force-passed-for-a-torn-tail.md).

## What it costs
Up to four more fsyncs a second, of one sector each, which no commit waits for. An idle host makes none. A copy of a running host's files, taken one by one, may now count as damaged rather than old.

## Tests
`once_the_log_has_rested_the_loss_of_its_last_batches_is_damage`, `a_log_that_is_put_to_rest_names_its_end_at_once` and `a_last_page_that_is_lost_after_a_clean_stop_is_refused_loudly`. All three modes of the first reproducer pass.

The new writes shift the random numbers of the replicas' tests. `a_successor_outlives_the_late_bid_of_an_old_copy` relied on enough answers going to the old copy by chance. They are now sent there if it has not bid after 700 ms, and its assertions are the same.

## An independent check
The first two tests fail when the durable end is ignored, and the three modes of the first reproducer pass. By reading, the changed staging of the old copy's bid only makes sure that the bid happens, and is as strict.

---
state: fixed
---
# A log that lost its end, its mirror's end and its last spare passed for sound

**Found by** an independent check, which damaged the logs of a stopped cluster.

**How it showed.** Six hosts committed, rested and lost power. Each log then lost its last third, in the segment and in the mirror, and the file of its last spare.
The cluster opened, logged no damage, and lacked acknowledged commits.

**Cause.** Only the last spare's label named the durable end, and nothing says which spares exist. Without that label, damage of any age looked like a torn tail.

**Fix.** The end is also named in the labels of the last segment and of its mirror. A start misses either file if it is gone. This needs no spare, so a host
without guardians on a full disk now notices too. Every release since format 5 reads these fields, so the format is unchanged.

Two things make it safe to write a label beside forces. A seal waits while the mirror's label is written, or the older label could land last. And forces in a
segment's first page go to a thread, since the ring writes whole pages.

**Not chosen.** A second spare only moves the hole by one file. Labels that list the spares need a new format, and a rule for each place that removes a spare.

**Tests.** `the_loss_of_a_rested_end_and_its_mirror_is_noticed_whichever_files_vanish`, `a_log_without_a_mirror_notices_the_loss_of_its_rested_end_without_any_spare`,
`a_seal_waits_while_its_mirrors_label_is_written` and `a_force_leaves_alone_a_label_that_was_written_since_the_last`.

**Cost.** A busy host makes three background fsyncs every 250 ms in place of one, and a seal that meets them waits. The log's reads no longer read ahead. Neither was timed.

---
state: fixed
id: L5
---
# The loss of the last page of three logs stalled their groups

L5.
Found while L5, which an independent review had reported, was being fixed and checked.

## How it showed
If three hosts of a group stopped, and on each the last page of the log could not be read or its file was gone, their groups waited for the last resort. A commit that was on just those three pages was lost.

## The cause
That page was the only place on its disk that showed whether a force had followed the one before.

## The fix
To outlive the loss of any one file, a force must change two before it counts. So on a host with guardians each force also goes, at the same time, to a *mirror*: the same offset in the file of the next segment, which is still a spare.
That takes no room. A start that meets damage puts the mirror's frames back, or makes the file anew, if no frame is then missing. Each start makes the two alike.

A second write of the ends alone would have been as many writes, and fewer bytes. But it would only have shown that commits were lost, where the mirror has them.
A note in the page after the last needs no second write, but goes with its file. One that is written when the log comes to rest helps only an idle log.

A log is still a lost disk if the mirror is damaged too, or [if it had none](cleaning-in-the-last-file.md).

## What it costs
Each force is two durable writes side by side, so the disk takes twice the writes and twice the bytes, and a force takes as long as the slower. The counters `fsyncs` and `log_bytes` count one of them.
A start writes one segment more. The log's format is 7, so earlier daemons refuse it. A host without guardians has no mirror.

In three alternating runs of debug builds on four hosts, the median commit took 15.8, 18.0 and 22.2 ms before, and 16.5, 15.1 and 14.5 after. With fsyncs of 5 ms more it took 56, 64 and 50 against 68, 54 and 56.
With updates of 30 kB it took 23, 22 and 20 against 20, 18 and 23. The machine was very busy, so that rules out only a large loss. A disk that is at its limit of writes or bytes will show one.

## Tests
`the_loss_of_the_last_page_of_three_logs_stalls_nobody`, `the_loss_of_the_last_page_or_file_of_all_three_disks_with_a_commit_loses_nothing`, and those of `log/tests/mirror.rs`, which cut the mending short at each step.
Three tests of salvage now harm the mirror too, or it would mend what they aim at. So does the audit, except in `last_pages_are_lost_with_no_operator`, which now runs to its end. It still misses its floor of 500 commits, since [its groups wait for the host that is down](power-loss-with-a-host-down.md). `an_unknown_format_is_refused` now tries format 8.

## An independent check
A test now writes the two copies in any order, fails and crashes them and the starts while files are reused, and then takes a file or a page (`no_crash_and_no_loss_of_a_file_or_page_makes_a_start_invent_or_drop_a_frame`). No frame was invented, and the audit's upgrades from three earlier builds hold.
But [zeros or rot in the last forces were not mended](damaged-force-passed-for-a-torn-tail.md) and [a torn mirror could pass for whole](torn-mirror-passed-for-whole.md), and [some forces had no mirror](log-ends-without-a-mirror.md). All are fixed. The ring's two lanes were only read, and run by the tests with real daemons.

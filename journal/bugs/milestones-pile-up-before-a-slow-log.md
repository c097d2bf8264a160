---
state: fixed
---
# With a very short retention of outcomes, milestones piled up before a slow log, and delayed decisions

Found by the simulator, at seed 37384275353003. Nothing was lost.

## How it showed
A server on its transaction's birth host waited over 5 s for an abort, after the last fault had ended. The abort needed a force, and 500 batches stood before it.
That run keeps outcomes for 259 ms, has segments of 4 KiB, and loses a fifth of all messages.

## The cause
A host writes eight milestones in each period of retention, so here one in 32 ms. It did that by the clock, however many were still unwritten. Each took the watermarks of other hosts along.
For 30 s the group settled fewer batches than that, and the queue grew to 38 kB, or nine writes of the log. Of the last 60 kB of records, 40 were milestones and watermarks, and 2 were news.

Two wrong guesses came first. The seed began to fail with [a change to the news](news-storm-jams-a-wide-fleet.md), which had only given it another course. And it had once shown [a server that outran the disks](decision-waits-behind-a-servers-records.md), but that limit held.
With the default retention, milestones are hours apart.

## The fix
A host leaves a milestone out while 64 earlier ones have yet to reach its ledger. That only puts the forgetting off.

| other design | why not |
| --- | --- |
| Write none while the log is a segment behind | A server that writes all the time keeps it that far behind, so nothing might ever be forgotten |
| Let only one wait | It would do as well, but would give another course to most seeds with a short retention, for a gain of under 4 kB |

## Tests
`milestones_do_not_pile_up_before_a_slow_log` in `stories/bulk.rs`.

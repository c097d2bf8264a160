---
state: fixed
---
# One paused holder kept a host from fetching the records of any group

Found by an independent check of [the pager](../one-pager.md).

## How it showed
A host with an empty disk was fetching 24 MB over a link of 40 Mbit/s, which takes 5 s. Another host was paused meanwhile. The link then stood idle three times, for 2 to 3 s each, and the copy took 18 s. 0.4.0 took 8 to 10 s.

## The cause
A request that is overdue keeps its part of the window for as long as its page could take at 1 Mbit/s. The backfills of all other groups wait for that room. But so did the one that had asked, although it had already turned to the next holder.
That happened once for each group that had asked the paused host.

## The fix
A backfill that has a part of the window asks again without waiting. Its next page frees that part.

## What it costs
If the first page was only slow, a page of the least size comes twice. That is at least one record.

## Tests
`a_holder_that_pauses_with_a_page_under_way_holds_no_backfill_up_for_long`. Without the fix, one of its pauses doubles the time.

---
state: fixed
---
# On a link of 5 Mbit/s, every second page held the link up for 420 ms

Found by an independent check, which ran [the pager's](../one-pager.md) own tests. It was never released.

## How it showed
`pages_shrink_until_they_hold_a_thin_link_up_only_briefly` failed every time. A leader counts a follower as silent after 400 ms.

## The cause
The first page takes 210 ms there, which could be distance. So the window doubled, proved too large, was halved, and doubled again.

## The fix
Once the window has had to shrink, a page of over 100 ms adds only an eighth of its size to it. At first we did that for every page, which made a catch-up beside a paused holder too slow for its test.

## What it costs
After one late page between hosts that are over 100 ms apart, the window needs about six round trips to recover, where it needed one.

## Tests
That test, unchanged.

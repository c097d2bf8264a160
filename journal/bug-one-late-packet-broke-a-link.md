# One packet that was a quarter of a second late aborted every call on its link as `failure`

New. Fixed.

## How it showed
With no fault, over round trips with a median of 2 ms and a p99 of 80, one to three of 183 rings ended as `failure`, in five runs of six. Their calls had been out for 0.4 s at most, with a patience of 1 s.

## The cause
A link counted as stuck from TCP's first retransmission, after 200 ms. A second connection then overtook it, which loses the link at both ends.

## The fix
A link is stuck from the second retransmission, after 600 ms. Until then TCP's own next try comes within the patience, and loses nothing.

## What it costs
After a cut of 0.2 to 0.6 s, a link may be silent for up to 0.4 s longer (reasoned). A packet that is over 600 ms late can still break it.

## Tests
`one_late_packet_does_not_have_a_link_overtaken`. The rings all ended as `deadlock` in three runs, each beside one without the fix, of which two had failures.

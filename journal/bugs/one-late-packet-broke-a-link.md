---
state: fixed
---
# One packet that was a quarter of a second late aborted every call on its link as `failure`

New.
Found by the independent check of [another fix](cycles-ended-as-conflict.md).

## How it showed
With no fault, over round trips with a median of 2 ms and a p99 of 80, one to three of 183 rings ended as `failure`, in five runs of six. Their calls had been out for 0.4 s at most, with a patience of 1 s.

## The cause
A link counted as stuck from TCP's first retransmission, after 200 ms. A second connection then overtook it, which loses the link at both ends.

## The fix
A link is stuck from the third retransmission, after 1.4 s, by when its peer counts as down anyway at the default patience. With the second, rings still failed 0.7 s after they had closed.

## What it costs
After a cut of 0.2 to 1.4 s, a link may be silent for up to 0.8 s longer (reasoned). So after one of over 0.6 s its peer may count as down.

## Tests
`one_late_packet_does_not_have_a_link_overtaken` and `a_link_is_not_bypassed_for_a_packet_that_is_under_a_second_late`. With the second retransmission as the rule, three runs were clean, and in three others one or two rings failed.
With the third, one or two rings still ended as `failure` in each of three runs, so that reproducer still fails. They did so mostly 0.9 to 1.1 s after they had closed. That network holds one packet in 40,000 for over a second, which fits the rule that such a peer is down, and six traced runs bear that out. Only one had a `failure`, and only in that one did the network hold a packet for over a second, 2.1 s, with its connection behind it. All six held one for 0.85 s.

## An independent check
On a bare loopback connection, Linux sent a lone packet again after 0.21, 0.42, 0.83 and 1.67 s, and did not count the first. So a quiet link is stuck only after 1.67 s. After cuts of up to 0.7 s the packet came by 0.85 s,
and after one of 0.9 s only at 1.67 s, which is past the default patience. Daemons were not timed across such cuts.

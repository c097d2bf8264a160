# A dead copy's knock and a takeover together leave a healthy host down

New. Open.

## How it showed
A second copy of a host starts and dies at the gate, and a guardian takes over before the healthy copy has heard of that, say because it is paused. The healthy copy then exits with 3, and the packaged unit leaves the host down until somebody starts it.

A story in memory shows it. Nothing is lost, and the guardians decide its transactions.

## The cause
It came with [the fix for two copies that took turns](bug-two-copies-take-turns.md). A higher incarnation in a later term is taken for a successor that has led, but the term may be a guardian's. No message says whose it was.

## The fix
None was built. To exit with 1 here would bring that bug back, which stops a host again and again.

Left to try: each replica notes on its disk the last incarnation that it has followed as the ward, and sends that with the incarnations. Only a copy that hears of such a one stays down.
A replica that missed the successor's term would say no, so the copy must hear a majority before it starts over.

## Tests
`a_dead_copy_and_a_takeover_leave_no_host_down_for_good` is expected to fail. `a_dead_copy_leaves_no_host_down_for_good` is the same story without the takeover.

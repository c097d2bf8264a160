# On a slow link, a standby's copy of a large service can make its healthy host count as down

Found by an independent check. Open.

## How it showed
At 25 Mbit/s, a standby began to follow a store of 12 MiB. From 30 to 95 small transactions at another store of its host aborted as `failure`.

## The cause
The import kept 2 MiB on their way to each guardian, whatever the links carried, and answers to pings wait behind those.

## What was tried
The import now starts with 128 KiB, doubles that after each force that takes under 100 ms, and otherwise halves it. It asks for fewer pages meanwhile. On fast links that costs four more forces. Where every force takes over 100 ms, an import stays at one record or 128 KiB for each.
That helps, but 10, 2, 14 and 43 transactions still failed in four runs on a busy machine. A force waits only for a majority, so we suspect that the slowest guardian's link still fills. A peer that floods its link now gives [`overload`](full-network-makes-a-host-count-as-down.md). In one run with a quarter of today's threshold, three of 255 transactions got that, and one `failure`. Left to try: a limit on the bytes, and not only the messages, that are on their way to each guardian.

## Tests
`a_standby_sends_its_guardians_little_at_a_time_while_its_forces_are_slow` passes. `a_host_whose_answers_queue_for_seconds_is_not_said_to_have_failed` is expected to fail, and stands for what is left.

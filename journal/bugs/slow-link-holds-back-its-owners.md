---
state: fixed
---
# A host whose own link and disk were slow could refuse most of its owners

Found on [400 machines](../four-hundred-hosts.md#where-the-time-goes). Nothing was lost.

## How it showed
One machine had fsyncs of 10 to 14 ms, and calls to it took 38 to 84 ms, against 3 to 7 for the others. It lost only 5 to 7% of its CPU.
Of 100 transactions a second that were born there, it committed 5 with the defaults, and 37 with `machines_are_never_rolled_back`. The rest waited to begin, or were refused.

## The cause
It counted 34 and 21 epochs of a full network, so admission took its own slowness for that. Most of its packets were for other hosts' transactions, which holding its owners back does not lessen.

## The fix
Each call says whether its sender sees a jam. A host [whose callers see none](../slow-links.md) keeps a wide window.

## Tests
`a_host_whose_own_link_and_disk_are_slow_keeps_serving_its_owners`, and `a_jam_holds_nobody_back_if_the_hosts_that_fill_its_link_see_none`.

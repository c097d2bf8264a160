---
state: open
kind: delay
---
# A host whose own link and disk are slow can refuse most of its owners

Found on [400 machines](../four-hundred-hosts.md#where-the-time-goes). Nothing was lost.

## How it shows
One machine had fsyncs of 10 to 14 ms, and calls to it took 38 to 84 ms, against 3 to 7 for the others. It lost only 5 to 7% of its CPU.
Of 100 transactions a second that were born there, it committed 5 with the defaults, and 37 with `machines_are_never_rolled_back`. The rest waited to begin, or were refused.

## The cause
It counted 34 and 21 epochs of a full network, so admission took its own slowness for that. Most of its packets were for other hosts' transactions, which holding its owners back does not lessen.
A host that alone is short of CPU has since been given a wide window. We do not know whether this one would count as such.

## Tests
None. The simulator can slow one host's processor or disk, but not its link.

---
state: open
kind: delay
note: >
  Seen at 384 hosts and 60,000 a second, where p99 rose from 0.1 s to between 1 and 6.
---
# A host that stays past its capacity slows transactions that do not need it

Found on [384 machines](../four-hundred-hosts-third.md#cool-keys-for-two-minutes). Nothing was lost.

## How it shows
Two busy hosts lost 40 to 55% of their CPU for most of a minute. Their owners waited for up to 52 s, and 7 transactions never committed. Those who touched neither host had a p99 of over a second.

## The cause
Not found. The two began [cutoffs](../slow-hosts.md) again and again, so those who got through may have held locks elsewhere for long. The logs were also being cleaned, which no shorter run reaches.

## Tests
None shows it. It took a minute at full size.

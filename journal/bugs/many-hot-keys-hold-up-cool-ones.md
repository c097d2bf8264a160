---
state: open
kind: delay
note: >
  The standard mix does this at 400 hosts.
---
# When hundreds of hot keys are past their limit, transactions on cool keys wait too

Found on [400 machines](../four-hundred-hosts.md#2-the-standard-mix-has-a-hot-key-on-every-host). Nothing was lost.

## How it shows
With the standard mix at 60,000 a second, commits fell to about 10,000 a second, with the defaults and with `machines_are_never_rolled_back`. The median machine was a third to a half idle.
Transactions that used only cool keys had a p50 of over 200 ms, and over 1% of them never committed. Nearly half of the aborts were refusals to begin.

## The cause
It is only partly known. A transaction that waits for one hot key holds others, so one slow lock fills the queues of the next. The typical commit waited 0.9 s for locks, and 0.3 s to begin.
The admission window had no part in it: [those who waited to begin were retries in the lines of locks](../slow-links.md#hot-keys-are-another-matter).
Since [the rule for stuck holders](../stuck-holders.md), 100 simulated hosts keep their rate. Cool keys still wait for holders who wait for hot ones.
In [a second try on 400 machines](../four-hundred-hosts-again.md#3-hot-keys-on-slow-machines), 82% committed with that setting, and cool keys had a p50 of 34 ms and a p99 of 6.3 s. The defaults still jammed.

## Tests
`past_the_limit_of_many_hot_keys_the_cool_ones_keep_twice_their_p99`, which is expected to fail. It folds that mix onto twelve simulated hosts, and has long round trips in place of slow machines.
With round trips of 6, 12 and 24 ms, the hot keys take the cool ones' p99 from 41 to 49 ms, from 68 to 173, and from 136 to never. That last figure is now 339.

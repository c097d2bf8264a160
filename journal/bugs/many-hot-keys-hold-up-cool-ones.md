---
state: fixed
---
# When hundreds of hot keys are past their limit, transactions on cool keys wait too

Found on [400 machines](../four-hundred-hosts.md#2-the-standard-mix-has-a-hot-key-on-every-host). Nothing was lost.

## How it shows
With the standard mix at 60,000 a second, commits fell to about 10,000 a second, with the defaults and with `machines_are_never_rolled_back`. The median machine was a third to a half idle.
Transactions that used only cool keys had a p50 of over 200 ms, and over 1% of them never committed. Nearly half of the aborts were refusals to begin.

## The cause
A transaction that waits for one hot key holds others, so one slow lock fills the queues of the next. [The rule for stuck holders](../stuck-holders.md) ended the collapse that came of that.
But each lock's line kept its queue full, so all fresh work at a hot key was turned away, and many retries again at their next. Those tries filled the processors, every hold grew until each holder seemed stuck, and cool keys turned work away too.

## The fix
In a jam [a line gives way to fresh work](../giving-way.md), and a holder counts as stuck later. That entry has the figures on real machines, and the cost. The hottest keys are still past their limit, and those who need them wait for seconds.
So do [all owners on a host that cannot keep up](swamped-host-sheds-cool-work-too.md).

## Tests
`past_the_limit_of_many_hot_keys_the_cool_ones_keep_twice_their_p99` folds that mix onto twelve simulated hosts, and has long round trips in place of slow machines. The hot keys took the cool ones' p99 from 136 ms to 339, and now take it to 273. That is at the limit: with two other seeds the factor was 1.96 and 2.10.
`past_their_limit_the_hot_keys_of_the_mix_turn_few_tries_away` counts the refusals.

---
state: open
kind: delay
---
# Beside hot keys, a host that cannot keep up holds its own owners back for seconds, whichever keys they want

Found in runs of the standard mix on 56 machines. Nothing was lost.

## How it shows
In four of six runs, a busy host's machine lost over half of its CPU, and calls to it took 70 to 110 ms. Its owners then had a p50 of 1 to 10 s.
They are 3% of all, so the fleet's p99 on cool keys was 2.7 to 11 s. In the other two runs it was 0.4 and 0.6 s.

## The cause
[A swamped host sheds its own owners](../stragglers.md) while locks turn much of their work away, since its queue lengthens the holds of hot locks everywhere. It cannot know which keys a transaction will want before that begins.
The simulator shows that this rule is the cause. On the machines we only saw that it fits: that host's owners were late, and many waited to begin.

## What was tried
The rule was switched off in `sim-load --hosts 18 --services 10 --rate 2700 --seconds 4 --never-rolled-back --round-trip-ms 2.3 --tail-ms 8 --cpu-us 10 --slow-cpu-us 90`.

| | p99 on cool keys, ms | p50 of all, ms | aborted tries a commit |
| --- | --- | --- | --- |
| with the rule | 2,441 | 45 | 0.33 |
| without | 860 | 100 | 0.58 |

So somebody waits either way. The choice needs runs on real machines, which it has not had.

## Tests
`hosts_that_cannot_keep_up_beside_hot_keys_let_first_tries_begin_within_a_second` is expected to fail.

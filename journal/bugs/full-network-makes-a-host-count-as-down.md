---
state: bound
---
# A host that is silent for a second, on a full network or short of CPU, counts as down, and its work aborts as `failure`

Found by the simulator.

## How it showed
The judge `Reasons` objected to an abort as `failure`, "host 5 cannot be reached", since both of the transaction's hosts were well. The network's queue had delayed a ping for 249 ms, and that seed had a `patience` of 150 ms, where the default is 1 s. The outcome was true.

## The cause
Only an answer shows that a peer hears us, and one that is `patience_ms` late makes it count as down.

## What was tried
For a while a peer that had sent 128 KiB while its answer was overdue gave `overload`. But so did [one that was back from an outage](host-that-is-back-passes-for-overloaded.md), and [one that heard nothing](deaf-host-passes-for-overloaded.md). So that rule is gone.

We also tried that word for any peer that keeps sending, and for one that does so while the network seems full. Then a host that had died a moment ago, or one behind a one-way cut, gave `overload`. Three stories failed, and the simulator's judge in one seed of twenty.

## Why no fix exists
In one history host 6 gets no CPU, or its packets queue, from time T until T + 10 s. In the other it dies at T, or its link is cut. Until T + 10 s every other host sees the same.
In the second, its transactions must be decided within 5 s, and "a lost host gives `failure`". So they get that word in the first too. A larger `patience_ms` only moves the line.

## Tests
`a_host_whose_answers_queue_behind_its_other_messages_is_said_to_have_failed` and `a_host_whose_answers_queue_for_seconds_fails_its_work_and_takes_more_once_they_come` test the bound.

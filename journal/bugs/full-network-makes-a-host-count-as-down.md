# A host that is only slow, on a full network or short of CPU, counts as down, and its work aborts as `failure`

Found by the simulator. Open.

## How it showed
In seed 2199443318191 the judge `Reasons` objected to an abort as `failure`, "host 5 cannot be reached", since both of the transaction's hosts were well. The outcome was true: the transaction did abort.

## The cause
The season "harassment" limits the packets that the whole network carries. Its queue grew to 144 ms each way, while a third of the messages were `Inquire`. Host 1's ping was answered after 249 ms, and this seed has a `patience` of 150 ms, where the default is 1 s. So host 5 counted as down. Its other messages kept arriving, but only an answer shows that a peer hears us.

Our first guess was the rule that gives a deposed host up at once. That was wrong: host 5's group stayed in one term.

## What is left
A host that gets no CPU for `patience_ms` is as silent as a dead one, and no rule can tell those apart in time. One whose other messages keep arriving can be told apart.
Either hosts should ask less on a full network, or such an abort should say `overload`. The judge does not count the network's queue as trouble, and is unchanged.

## Tests
`a_host_whose_answers_queue_for_seconds_is_not_said_to_have_failed` is expected to fail. The seed was of a build that was never released.

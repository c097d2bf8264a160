# On a full network, a running host can count as unreachable

Found by the simulator. Open.

## How it showed
In seed 2199443318191 the judge `Reasons` objected to an abort as `failure`, "host 5 cannot be reached", since both of the transaction's hosts were well. The outcome was true: the transaction did abort.

## The cause
The season "harassment" limits the packets that the whole network carries. Its queue grew to 144 ms each way, while a third of the messages were `Inquire`. Host 1's ping was answered after 249 ms, and this seed has a `patience` of 150 ms, where the default is 1 s. So host 5 counted as down. Its other messages kept arriving, but only an answer shows that a peer hears us.

Our first guess was the rule that gives a deposed host up at once. That was wrong: host 5's group stayed in one term.

## What is left
Either hosts should ask less on a full network, or such an abort should say `overload`. The judge does not count the network's queue as trouble, and is unchanged.

## Tests
`amalgam-lab sim --seed 2199443318191 --trace`, built at `ee85a304` with the change of `7b44c8fc`.

---
state: fixed
---
# A host that was back from an outage could be called overloaded

Found by the simulator, with seed 10995116279382.

## How it showed
A host was rolled back and restarted. Transactions that had called it aborted as `overload`, "host 0 keeps sending, but its answers come too late", where `failure` was due.

## The cause
A peer that sends 128 KiB while it owes an answer [is taken to have filled its link](full-network-makes-a-host-count-as-down.md). But this one had never got the ping, and sent its log to catch up before the ping was repeated.

## The fix
At first such a peer was pinged once more, and counted as overloaded only if that too stayed unanswered. [That was not enough](deaf-host-passes-for-overloaded.md), and now no silent peer is called overloaded.

## Tests
`a_host_that_is_back_from_an_outage_and_sends_much_is_not_called_overloaded`.

---
state: fixed
---
# A host that hears nothing but sends much is called overloaded, so work aborts as `overload` in place of `failure`

Found by the simulator, with seed 2199903273670. Seed 880018118 fails in the same words.

## How it showed
The network held up two pings in a row, while their target went on sending its log. A transaction that had called it aborted as `overload`, where trouble on a link should give `failure`. The outcome was true, and both are retried.

## The cause
A peer that sends 128 KiB while it owes an answer [is taken to have filled its link](full-network-makes-a-host-count-as-down.md), once [a second ping](host-that-is-back-passes-for-overloaded.md) is unanswered too.
The asker sees the same whether the answers wait in a queue or the pings never arrived.

## The fix
The guess is gone, with its count of bytes and its second ping. A peer that does not answer always gives `failure`, [whatever has delayed it](full-network-makes-a-host-count-as-down.md).
A field that said which ping the sender of bulk had last heard would have told these two cases apart. But it would not tell a starved host from a dead one, and both reasons are retried alike.

## Tests
`a_host_that_hears_nothing_and_sends_much_is_said_to_have_failed`.

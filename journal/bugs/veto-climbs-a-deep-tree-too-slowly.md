---
state: fixed
---
# A veto in a deep tree of calls is reported as `failure` on busy hosts, and so retried

Found by the simulator, in seed 70368744181805.

## How it showed
With no fault, the owner heard "a server vetoed it, but its hosts did not all confirm their calls". The bug is older than the commits that shifted the seed onto it.

## The cause
A veto counts only once every cancelled call has returned with its proof. Those returns climb one host at a time, here at 50 to 200 ms each. A host near the root sees none of that, and gave up after 400 ms.
Two more timers did the same after 1 s: the root told its owner without the returns, and the vetoing branch objected as a failure.

## The fix
A branch that needs returns for the cause waits for them as a running one would: until a callee counts as down. All three give up only after 3 s.

## What it costs
Where a veto or news meets a silent callee, locks stay until that counts as down, about 1 s, in place of 400 ms. If a cancel or a return is lost unnoticed, they can stay for 3 s in place of 1 s.
A veto whose returns needed over 3 s was still reported as `failure`, [until a later fix](very-slow-veto-is-called-a-failure.md). The limit was meant to keep the promise of a decision in 5 s.

## Tests
`a_true_veto_reaches_the_owner_although_returns_climb_a_deep_tree_slowly`, and the seed.

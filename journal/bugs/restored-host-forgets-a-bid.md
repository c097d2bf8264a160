---
state: fixed
---
# A host that was restored during a cut could let two operators give out one id, or reopen both halves of a log

New.
Found by an independent tester, by reading, beside [the same mistake in seals](seal-trusted-a-restored-host.md).

## How it showed
Five hosts of nine added one. One of the five was then put back to its earlier map and reached the other four, where a second operator's `add` gave out the same id. The same for two reopenings follows by reading.

## The cause
Bids and claims rest on two majorities sharing a host that remembers. In a fleet of odd size they may share only one, and its backup was from before.

## The fix
As for a seal, the hosts that answer must outnumber the rest by two. A first try refused operators who add several hosts before they start any, and two tests of that failed. So hosts that have left no trace count against the majority, but not against the margin.
Beside such hosts the margin can therefore be one short.

## What it costs
In a fleet of odd size `add` and `reopen` take one more host, unless all answer: four of five, or all of three. With fewer, replace a missing host in place of reopening.

## Tests
`nor_does_a_majority_of_one_give_out_an_id`. Without the fix that command succeeds.

## An independent check
By reading, the change only refuses more. On real processes five hosts of nine can no longer add a host or reopen a log, so the earlier testers' cases stop at their first step.
With two hosts of five dead, `reopen` was refused. Replacing one of them, with the word that its old machine is off, brought the logs back with every commit.

---
state: fixed
---
# Transactions that were handed over and never taken counted against their user's limit for an hour after they had ended

New.

Found by an independent tester of the clients, on real processes.

## How it showed
With `user.transactions = 20`, a user handed over 20 transactions that nobody took, and each ended at its deadline of 0.3 s. Twenty seconds later none was running, and all that user's work was still refused as `overload`.

## The cause
The daemon keeps its accounts from the notices that pass, and none says that such a transaction has ended. So it counted one until it was taken, or until the longest time that any transaction may last.

## The fix
Before it refuses a user for its number of transactions, the daemon asks the core which of those that the user has handed over are still active. The rule about the longest time is gone.

## What it costs
One look at each of them, at most once in a turn, and only for a user at a limit.

## Tests
`one_that_was_handed_over_and_has_ended_untaken_counts_no_longer`.

## An independent check
On real processes, the first tester's script now passes. The limit still holds: three times in a row a user could hand over exactly 20 transactions, and 20 more once those had ended.

---
state: fixed
id: S8
---
# One user could fill a host with checkpoints, despite `user.transactions`

S8.
Found by the independent reviews of `7223469`.

## How it showed
A user asked for a checkpoint of each of its 2,048 transactions and withheld the votes. Even root was then refused as `overload`.

## The cause
A checkpoint and its heir are two transactions in the core, and were one on the account.

## The fix
They are charged as two. A checkpoint that does not fit takes the place of a request that has long waited to begin, or else aborts as `overload`.

## What it costs
An owner that is at its limit can no longer checkpoint.

## Tests
`a_checkpoint_counts_as_two_transactions`. In the first reproducer root now begins at once.

## An independent check
The first reproducer was run again, and passes. Nothing else was tried.

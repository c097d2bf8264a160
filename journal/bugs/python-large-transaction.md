---
state: fixed
id: H18
---
# A large transaction could never commit in the Python store

H18.
Found by the independent reviews of `7223469`.

## How it showed
A transaction of 150 MB ended as `timeout` at every try, whatever its deadline.

## The cause
The store wrote all large redo while it voted, with a force for each batch, and votes get three seconds.

## The fix
A write that finds a full batch first writes and forces it, taking turns with other large transactions, as in Rust. The vote writes only the last batch.

## What it costs
The calls of a large transaction now take the time that its vote took.

## Tests
`test_a_large_transaction_is_in_the_log_before_it_votes`. The first reproducer now commits.

## An independent check
The reproducer with 150 MB commits, in 6.3 s on a busy machine. The rest was checked by reading.

---
state: fixed
id: H8
---
# One transaction with very many calls stopped its callee's daemon

H8.
Found by the independent reviews of `7223469`.

## How it showed
With 42,000 calls outstanding in one transaction, the host that served them stood still for seconds, and was taken for down.

## The cause
A branch's calls were a list, which was walked for each call that was probed, delivered or answered.

## The fix
They are kept by number, with an index for every other question that is asked about them (`txn/call.rs`).

## What it costs
A branch that makes calls takes about a kilobyte more. The time on the common path was not measured.

## Tests
`calls_cost_no_more_in_one_transaction_than_in_many`. In the first reproducer all 42,000 calls now commit, and the bystander is not held up.

## An independent check
The first reproducer passes. By reading, every change to the calls keeps their index in step.

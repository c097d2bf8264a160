---
state: fixed
---
# A client that made checkpoints could hold a lock for ever

Found by an independent check.

## How it showed
With `transaction_s = 3`, a writer starved for 15 s and gave up.

## The cause
The limit cut each heir's timeout by itself.

## The fix
It counts from the beginning of the chain, and the abort names it. A job that takes over an hour in all now needs a higher limit.

## Tests
`checkpoints_do_not_extend_the_longest_time_that_a_host_allows`.

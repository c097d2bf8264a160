# A host whose clock is behind has its transactions pass others for a while, and be spared in deadlocks

Found by reading, and then played in a test. Open.

## How it showed
Its first 16 transactions at another host look older than they are. It costs others time, and no answer.

## The cause
An age is a time on the birth host's clock. Other hosts [learn that clock's error](wrong-clock-starved-a-queue.md) only from its transactions, and the detector compares ages as they were given.

## What was tried
Nothing was built.

## Tests
`the_first_transaction_of_a_host_whose_clock_is_behind_passes_nobody` is expected to fail.

---
state: open
kind: delay
---
# A host whose clock is behind has its transactions pass others for a while, and be spared in deadlocks

Found by reading, and then played in a test.

## How it showed
Its first 16 transactions at another host look older than they are. It costs others time, and no answer.

## The cause
An age is a time on the birth host's clock. Other hosts [learn that clock's error](wrong-clock-starved-a-queue.md) only from its transactions, and the detector compares ages as they were given.

## What was tried
Believing the first transaction passed the test below, and failed `old_work_of_a_host_whose_clock_is_right_keeps_its_age`: one age cannot tell old work from a slow clock. Left to try: hosts that tell each other their time.

## Tests
`the_first_transaction_of_a_host_whose_clock_is_behind_passes_nobody` is expected to fail.

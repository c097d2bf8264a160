---
state: fixed
---
# A statement whose error was caught did not count as its flow's read

Found by an independent check.

## How it showed
Two flows each inserted the same two seats, in opposite orders, and caught the unique violation. Each got one seat, which no order of the two gives.

## The cause
A statement that failed within a savepoint reported no rows. A table that was reached only through a view could also pass for one that only a foreign key had checked.

## The fix
The rows behind the error count as read. A table that parsed code names never passes for merely checked.

## What it costs
Nothing.

## Tests
`an_error_that_a_flow_catches_counts_as_its_read`.

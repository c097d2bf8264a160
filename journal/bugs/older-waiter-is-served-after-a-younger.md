---
state: open
kind: delay
---
# A lock serves waiters that are older than the head of its queue in order of arrival, so the oldest can come last

Found by an independent check.

## How it showed
Three transactions asked for a key in the order youngest, middle, oldest, and were served in that order. It costs time, and no answer.

## The cause
Nobody passes the head, so all who are older get the head's turn. Ties go by the claim's number.

## What was tried
Ordering by age alone lets waiters pass the head, which three tests forbid. The detector orders a queue by turn and number too, so ties by age would change the public protocol for reporting waits. Left to try: giving the head an earlier turn when an older waiter comes.

## Tests
`waiters_that_are_older_than_the_head_are_served_by_age` is expected to fail.

---
state: fixed
---
# A lock serves waiters that are older than the head of its queue in order of arrival, so the oldest can come last

Found by an independent check.

## How it showed
Three transactions asked for a key in the order youngest, middle, oldest, and were served in that order. It costs time, and no answer.

## The cause
Nobody passes the head, so all who are older get the head's turn. Ties go by the claim's number.

## The fix
When an older waiter comes, the head gets a new claim with an earlier turn. All others keep the turns of their own ages.

Protecting only the waiter that began the queue was simpler, and passed the lock's own tests. But victims of deadlocks then passed later heads for ever, and a jam of 300 never cleared.

## Tests
`waiters_that_are_older_than_the_head_are_served_by_age`, and `older_waiters_are_served_by_age_behind_a_head_that_has_moved_up_and_is_reported`. `a_jam_does_not_have_to_wait_for_sweeps` fails with the simpler rule.

---
state: fixed
---
# `lastval` gave the number that an undone trial had drawn

Found by an independent check.

## The cause
It does not go back with a savepoint. Overlapping calls share it too.

## The fix
The adapter compares these values before and after a trial. It vetoes a statement that would use a changed one, by its text or by a function that it names. Only `setval` could put them back, and that would move the sequence.

## What it costs
One query for each statement that names no key and follows a write.

## Tests
`lastval_and_currval_give_no_number_of_a_trial_or_of_another_call`.

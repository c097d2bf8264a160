---
state: fixed
---
# Two transactions that excluded each other both committed, after reading a list of keys with casts

Found by an independent check.

## The cause
Values that the adapter could not work out were equal to each other, so the list passed for one key.

## The fix
Such a list locks its table.

## What it costs
More table locks for keys of type `char`, `numeric` or a domain.

## Tests
`a_generated_write_that_changes_the_answer_of_a_read_waits_for_it`.

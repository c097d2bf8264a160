---
state: fixed
---
# A job with unlocked reads could give a table an heir, past that table's readers

Found by an independent check.

## How it showed
A reader found no invoice of a customer, and then saw the other half of the commit that had added one in a new heir.

## The cause
Only a locked statement took the parent's exclusive lock.

## The fix
Each statement that changes the catalog ends in one function, whichever way it ran, and that takes the lock.

## What it costs
A few lookups for each such statement.

## Tests
`no_change_to_a_tables_family_or_name_passes_its_readers`.

---
state: fixed
---
# A transaction could see two versions of a type

Found by an independent check.

## How it showed
It counted the rows with one label of an enum, a migration renamed the label, and a second count differed.

## The cause
A scan kept the user's code as it was only if it called a function, and a read by key ignored the types in its own text. A change to a domain or a composite type, or a new overload, did not count as a change to code.

## The fix
Every way to read now takes that lock if it may use a type, an operator or a cast of the user's. `ALTER` of a type, domain, collation, schema or text search counts as a change, and so does a new cast, operator or overload. Locked and unlocked writers share one function for this.

## What it costs
One more lookup for each scan. In a database with an enum, an operator or a cast of its own, a change to any function waits for all open scans, and new scans wait behind it.

## Tests
`every_way_to_read_keeps_its_types_and_functions`.

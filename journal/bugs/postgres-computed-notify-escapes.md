---
state: fixed
---
# A reader's `NOTIFY` behind a computed name was sent at its vote

Found by an independent check.

## The cause
The adapter looked only for the word.

## The fix
A reader that may have run dynamic SQL is prepared, which fails if it has notified.

## What it costs
Two fsyncs for a reader that names no key, if any function in its database has `EXECUTE`.

## Tests
`a_notification_behind_a_computed_name_is_vetoed`.

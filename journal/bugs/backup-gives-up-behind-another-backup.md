---
state: fixed
---
# A backup gave up while it waited for another

Found by an independent check.

## How it showed
No fault had happened.

## The cause
The wait counted against `--timeout`.

## The fix
It does not.

## What it costs
Nothing.

## Tests
`a_backup_waits_for_another_however_long_that_takes`.

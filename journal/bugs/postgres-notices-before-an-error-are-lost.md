---
state: fixed
---
# A statement's notices were lost if it failed

Found by an independent check.

## The cause
Only the error was kept. Its position also counted from its own statement, not from the text.

## The fix
An error carries both.

## What it costs
Nothing.

## Tests
`an_error_comes_with_its_notices_and_its_place`.

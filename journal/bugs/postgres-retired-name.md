---
state: fixed
id: H20
---
# A retired name could never be used again for PostgreSQL

H20.
Found by the independent reviews of `7223469`.

## How it showed
After `amalgam retire`, the service ended with "has another kind of server's log".

## The cause
It took a log whose numbers did not start at 0 for one that had records.

## The fix
It compares with the tail.

## Tests
`a_retired_name_can_be_used_again`, the first reproducer, which now also reads, and gives [the operator's word](postgres-former-service-needs-no-word.md).

## An independent check
Its test passed again, and reading the change found no way round it.

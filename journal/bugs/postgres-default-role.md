---
state: fixed
id: H20
---
# The adapter panicked if its login role had a default role

H20.
Found by the independent reviews of `7223469`.

## How it showed
With `ALTER ROLE .. SET role`, it panicked at its start.

## The cause
The default role may not see when the login role's backends began.

## The fix
Connections stay in the login role, and each transaction takes the default role with `SET LOCAL`.

## Tests
`handlers_have_the_default_role_of_the_login_role` replaces the first reproducer, which asked only for no panic.

## An independent check
Its test passed again, and reading the change found no way round it.

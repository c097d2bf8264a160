---
state: fixed
---
# `SET SESSION AUTHORIZATION DEFAULT` kept the role

Found by an independent check.

## The cause
The proxy reset only the setting of that name.

## The fix
It resets the role.

## What it costs
Nothing.

## Tests
`resetting_the_authorization_drops_the_role`.

---
state: fixed
---
# Two users together can take all of a host's transactions

Found by reading, and then played in a test.

## How it showed
Each user could have half of `transactions_max`. Whoever came after two such users was refused as `overload`.

## The cause
The limit was a fixed share.

## The fix
By default a user gets half of what the other limited users leave. One user alone has as much as before. A limit that is set in the config stays as it is.

The calls that one server has yet to answer [have a fix of their own](users-fill-a-servers-calls.md).

## Tests
`two_users_together_leave_room_for_a_third`.

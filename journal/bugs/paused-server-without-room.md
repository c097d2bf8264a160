---
state: fixed
---
# A paused server with no room for a `Check` still kept a cycle of others standing

New.
Found by the independent check of [another fix](paused-bystander.md).

## How it showed
As in [the first case](paused-bystander.md), but the server had so much unread that its daemon would queue nothing more for it. The other cycle was not broken.

## The cause
Only a `Check` that had been sent was owed. So this server was never hidden, and each confirmation through it was refuted for want of room.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

The empty `Check` is owed whether or not there was room for it. The answer to any later one settles that.

## Tests
`a_paused_server_with_no_room_for_a_check_keeps_no_cycle_of_other_servers_standing`.

## An independent check
The test fails without the fix. In memory, a server that had no room for 4 s was heard again once it had some, and its own cycle was broken within 3 s.

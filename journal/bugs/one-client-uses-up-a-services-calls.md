---
state: fixed
---
# One client could use up a service's calls, and so abort all of its other callers

Found by an independent check.

## How it showed
A client had 4,096 calls waiting for its own lock, through a service that made two further calls for each. Every other user's transaction there aborted as `overload`.

## The cause
A service's calls count against its own limits, and the newest was refused.

## The fix
At the limits on requests and on their bytes, [the caller who has most gives way](../who-gives-way.md). An incoming token may be forged, so it displaces nobody, and may go a sixteenth over the limit instead.

## Tests
`the_caller_who_has_used_up_a_services_requests_gives_way`.

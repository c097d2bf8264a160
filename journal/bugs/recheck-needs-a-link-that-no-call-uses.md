---
state: fixed
---
# Parallel calls abort as `failure` while a link that none of them uses is cut

Found by an independent check of [another fix](lost-lock-hides-an-earlier-commit.md).

## How it showed
One call went through a relay to a plain two-phase server, whose host was cut off from the birth host. With a second call outstanding, the transaction always failed.

## The cause
While calls were outstanding, the root rechecked each host directly.

## The fix
The recheck is [undone](../proved-ids-and-rechecks.md).

## Tests
`parallel_calls_need_only_their_own_links`.

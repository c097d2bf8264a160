---
state: fixed
---
# A host that had missed removals believed the removed keys if they answered before its true peers

Found by an independent check, from reading.

## How it showed
The manual said that a thief must keep the true peers away. It was enough to be quicker.

## The cause
The first majority of any group ended the host's look at the others' maps.

## The fix
A host that believes none of its guardians yet, as after a start or a cut, waits for its whole group or for a second. Meanwhile it asks other hosts too. [The bound](stale-host-believes-removed-keys.md) stays for a host that reaches no true peer in that time.

## What it costs
A start beside a dead guardian takes a second longer.

## Tests
`a_host_that_has_just_started_believes_a_mere_majority_only_after_a_second`.

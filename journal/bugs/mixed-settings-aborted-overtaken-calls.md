---
state: fixed
---
# A host with `machines_are_never_set_back` aborted calls of hosts without it

New.
Found by the independent check of [another fix](set-back-forgets-what-was-not-logged.md).

## How it showed
While the setting was being changed one host at a time, healthy transactions aborted with "a call was repeated or overtaken".

## The cause
A call that waits for its pledge can be overtaken by one that needs none. The callee allowed for that only if it made pledges itself.

## The fix
Every host kept the two orders apart. Now that [every call is pledged](set-back-host-forgets-a-first-call.md), none overtakes another, and there is one order.

## Tests
`calls_that_wait_for_their_pledges_abort_nothing_on_a_host_that_makes_none`.

## An independent check
The story fails with the fix switched off. By reading, both hosts tell the two orders apart by the call alone, so no setting can make them disagree.

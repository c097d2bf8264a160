---
state: fixed
---
# One call that waited for the pledge of an abort held up the calls to every server of its host

New.
Found by the independent check of [another fix](set-back-host-undoes-an-unread-offer.md).

## How it showed
A host had lost a guardian and its own disk hung, so it could poll and not force. After one abort at a server without `prepares_when_asked` and one more call to that server, no call reached any server there until the disk recovered.

## The cause
[That call waits for the abort's force](set-back-host-undoes-an-unread-offer.md), and did so at the head of the host's one queue of held calls.

## The fix
Once it is confirmed, it waits aside.

## Tests
`a_call_that_waits_for_such_an_abort_holds_up_none_to_other_servers`.

## An independent check
Only by reading. A call that stands aside is delivered once its force is done, in the order of forces and then of calls, and a later call to that server waits for the same force or a later one. A host that closes gives up both kinds. No gap was found.

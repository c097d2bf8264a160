---
state: fixed
---
# A machine that was set back could have a server undo a vote that a late call had voided

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A server had prepared on another machine, and was then called by one that was still voting. If its machine was reverted to a snapshot from before it was asked again, it could be told "aborted" of a commit.

## The cause
The late call made it count as working again, and [only voters](set-back-host-undoes-an-outside-part.md) waited for the pledge of an abort. But its first vote was still prepared.

## The fix
Once the votes are being collected, every plain two-phase server of a branch waits for that pledge.

## Tests
`nor_a_vote_that_a_late_call_has_voided`, in `stories::set_back`.

## An independent check
Its story fails without the fix. By reading, a second history that has not heard of the votes has a server that has not prepared either.

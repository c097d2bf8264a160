---
state: fixed
id: H6
---
# A token that was refused at a limit hung its handler, or the commit, for ever

H6.
Found by the independent reviews of `7223469`.

## How it showed
With 8,192 requests under way on a connection, the next `carry` failed, and its handler never replied. The server lost that call's room until it reconnected. An owner could no longer commit.

## The cause
`Issue` has two answers. The guard refused the first, and only struck the second from its own books, so both SDKs waited for it.

## The fix
The daemon answers both. For an owner the second is a refusal too, and the transaction goes on. For a handler it aborts the transaction as overload, as its call would, so that it is retried.
A handler behind a door without a name now counts as a server here, for its calls too.

## Tests
`an_owner_can_commit_after_its_token_was_refused`, `a_handler_whose_token_finds_no_room_is_aborted_as_overload_and_answers` and `test_a_token_that_finds_no_room_hangs_nobody`.
They are the first reproducers with a low limit in place of a crowd.

## An independent check
The first reproducers, with their crowds, pass in both SDKs. By reading, a low limit takes the tests through the same code.

---
state: fixed
id: W9
---
# A stateless server's `Quit` was ignored, and the transaction committed

W9.
Found by the independent reviews of `7223469`.

## How it showed
A stateless gateway had a store write, sent `Quit` with a veto, and replied. The owner committed, the write stayed, and nobody was told that the
`Quit` had done nothing. A server of any other style aborted the transaction.

## The cause
A branch heeded `Quit` only from its participants, and a stateless server is never listed among those.

## The fix
A branch also heeds a server that has one of its calls in hand. The root cannot commit before that call returns, so it is never too late. This is
in the daemon, and so holds for both SDKs. After its reply a stateless server has no part in the transaction, which the protocol's page now says.

## Tests
`the_quit_of_a_stateless_server_aborts`, beside `the_quit_of_a_server_that_keeps_state_aborts`. It is the story that first showed the bug.

## An independent check
Its test fails without the fix. By reading, a stateless server that dies during a call aborts it too.

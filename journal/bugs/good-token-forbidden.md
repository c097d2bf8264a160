---
state: fixed
id: W15
---
# A good token got 403 when its server was at a limit

W15.
Found by the independent reviews of `7223469`.

## How it showed
Forged tokens that named a silent host used up a server's requests. The next good one got 403, which a client takes for a final rejection.

## The cause
The guard refused the `Redeem`, and a refusal means that the token is no good.

## The fix
At a limit it answers with an abort for overload, which both middlewares turn into 503.

## Tests
`a_good_token_that_finds_no_room_gets_503_and_not_403`, which is the first reproducer with a low limit in place of a crowd.

## An independent check
Checked by reading, and by running its test. Nothing was found.

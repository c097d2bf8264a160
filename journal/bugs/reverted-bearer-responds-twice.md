---
state: fixed
---
# An owner can be handed the response of one run of a handler while another run commits

New.
Found by the simulator's [reverts of whole machines](../reverts-in-the-simulator.md), in one seed of 10,000.

## How it showed
A request with a token reached its bearer, and a snapshot was taken of the bearer's machine. The handler wrote and sent its response. Before its daemon had logged the return, the machine was reverted.
The handler ran again, and this time the return was logged. The owner was handed the first response, and committed the second run's writes.

It matters only if the two runs differ, as when a handler draws an id or reads the clock. The simulator's handlers always differ, and it reports "saw ... a write nobody committed".

## The cause
The response travels by the application's own transport, and waits for no log. Its receipt names the token, but not the run of the handler.

## The fix
The bearer hashes its complete response. The digest goes to the issuer twice: in the header `amalgam-digest`, and as the payload of the bearer's `Reply`, which the daemons log and hand over in `Returned`.
The issuer's SDK aborts the transaction if the two differ. It compares them before it lets a waiting commit or reply go ahead. Two runs that made the same response pass, and rightly: the issuer was told the truth about the run that commits.

A rejection has no payload, so a first run that answered 200 and a second that answered 404 would have looked like a bearer without digests. A bearer therefore sends a 4xx as a `reply` with the digest and `changed_nothing`, which is all that the daemon made of its rejection.
A handler that broke off answers with a digest that matches nothing. A missing header then has one cause, a proxy that drops it, and that is a veto which says so.

| option | verdict |
| --- | --- |
| the bearer holds its response until its return is logged | needs a new notice, and adds a round trip to the guardians to every request |
| a random number for each run | a reverted machine draws the same number again |
| the digest inside `amalgam-receipt` | issuers of earlier versions compare that header with their token, and would veto every request |
| the daemon compares, given the digest in `Recall` | as sound, but an earlier daemon would ignore the field just the same, and the rule would live in the commit protocol |

It costs one hash of each response and 16 bytes in each return, and no packet. An empty payload is from a bearer or a daemon of an earlier version, and is not checked.
A transport of one's own has to carry the digest itself: `carry_with_digest` in Rust, and the `digest` of `carry` in Python.

## Tests
`the_response_to_a_token_comes_from_the_run_that_commits`, in the simulator, reverts the bearer. It fails with the planted bug `digest-not-passed-on`.
`a_response_from_another_run_of_the_handler_aborts`, in Rust and in Python, hands an issuer the response of an earlier run on a real cluster.

# An owner can be handed the response of one run of a handler while another run commits

New. Open.
Found by the simulator's [reverts of whole machines](../reverts-in-the-simulator.md), in one seed of 10,000.

## How it showed
A request with a token reached its bearer, and a snapshot was taken of the bearer's machine. The handler wrote and sent its response. Before its daemon had logged the return, the machine was reverted.
The handler ran again, and this time the return was logged. The owner was handed the first response, and committed the second run's writes.

It matters only if the two runs differ, as when a handler draws an id or reads the clock. The simulator's handlers always differ, and it reports "saw ... a write nobody committed".

## The cause
The response travels by the application's own transport, and waits for no log. Its receipt names the token, but not the run of the handler.

## The fix
None yet. Either the receipt and the return both carry a checksum of the response, and the issuer's host compares them, or the bearer holds its response until its return is logged.

## Tests
`the_response_to_a_token_comes_from_the_run_that_commits`, in the simulator, is expected to fail.

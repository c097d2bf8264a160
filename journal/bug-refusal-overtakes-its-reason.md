# A transaction that a server has aborted can end as `failure` without a fault

New. Open.

## How it showed
If a server aborts a transaction while another of its requests with a token is on the way to that host, the owner may hear `failure` instead of the server's reason. The abort itself is right, but a veto may then be retried.

The simulator met it once in 3,000 seeds, at seed 2282.

## The cause
The issuer's host has granted the token, and the branch ends while the server's host still holds the request back, so it is turned away. That response has no receipt, and can overtake the objection that carries the reason. The issuer takes it for a lost response.

## The fix
None was built. Left to try: an issuer that lacks a receipt asks the bearer's host for its reason, and waits a short while for that before it names one.

## Tests
`a_request_that_is_turned_away_after_a_quit_is_no_failure` is expected to fail.

---
state: fixed
---
# A transaction that a server had aborted could end as `failure` without a fault

New.
Found by the simulator.

## How it showed
If a server aborted a transaction while another of its requests with a token was on the way to that host, the owner could hear `failure` instead of the server's reason. The abort itself was right, but a veto might then be retried.

The simulator met it once in 3,000 seeds, at seed 2282.

## The cause
The issuer's host had granted the token, and the branch ended while the server's host still held the request back, so it was turned away. That response has no receipt, and could overtake the objection that carried the reason. The issuer took it for a lost response.

## The fix
An issuer's host that lacks a receipt no longer names the reason while the bearer's host has yet to answer. It tells that host to fail, where an earlier reason stands, and the abort comes back as any other does.
If the bearer's reply comes instead, the issuer's host aborts by itself. No timer is needed, since the call to the bearer is watched like any other. Both SDKs report what their daemon says, over every transport, so neither has changed.

## What it costs
After a response is lost while its handler still runs, the abort comes one round trip later.

## Tests
`a_request_that_is_turned_away_after_a_quit_is_no_failure` and `a_request_whose_response_is_lost_aborts_whatever_its_bearer_does`. Seed 2282 passes.

## An independent check
By reading only. If the objection to the bearer's host is lost, the bearer's reply or the watch on its call still ends the transaction, and no hang was found.

# A request that is streamed while its sender makes other calls can show a handler a mix

New. Open.

## How it showed
If a caller goes on sending a request over HTTP or gRPC after its token was redeemed, and puts into it what other calls have returned since, the handler may see that beside newer data of its own. It takes a lock that is lost in
between. The transaction aborts and its owner is shown no mix, but whatever the handler does outside the transaction stays.

## The cause
A bearer's host is given [the vouchers](bug-handler-sees-a-mix.md) once, as the token is redeemed. The daemons never see the request, so they cannot tell when it ends.

## The fix
None was built, for lack of time. Left to try: before a host hands a reply to a process that has redeemed tokens outstanding, it sends the new vouchers to their bearers' hosts, and waits until those have validated them.
That costs a round trip whenever two requests overlap.

## Tests
`a_bearer_relies_on_all_that_its_issuer_is_shown_while_the_request_lasts` is expected to fail.

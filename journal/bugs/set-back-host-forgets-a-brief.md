---
state: fixed
---
# A machine that was set back could forget what its bearer relied on, and that handler was then shown a mix

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A bearer's host answered a brief, and was reverted to a snapshot from before it. The request then went on to tell the bearer of a value whose lock was later lost, and a writer could commit beside it.

## The cause
[A brief](streamed-request-shows-a-mix.md) was pledged, but its answer was not. That answer is a promise to validate the brief's vouchers from then on.

## The fix
The answer is pledged too.

## What it costs
One more force, at the bearer's host, whenever an issuer is shown something new while its request lasts.

## Tests
`a_bearers_host_that_is_set_back_does_not_forget_what_its_bearer_relies_on`.

## An independent check
Its story fails without the fix. A request whose token has yet to be redeemed gets no brief, and so [its issuer could still forget a voucher](set-back-issuer-forgets-what-it-sent.md), which is fixed.

## Since then
A request is now [complete before it gets its token](set-back-handler-sends-what-it-read-unpledged.md). Briefs, `pledge_lock` and the pledges beside a token are gone, and their tests were restated.

---
state: fixed
---
# A request that was streamed while its sender made other calls could show a handler a mix

New.
Found by the independent check of [another fix](handler-sees-a-mix.md).

## How it showed
If a caller went on sending a request over HTTP or gRPC after its token was redeemed, and put into it what other calls had returned since, the handler could see that beside newer data of its own. It took a lock that was lost in
between. The same held the other way round: the request could bring new data to a bearer that had read old data by itself.

## The cause
A bearer's host was given [the vouchers and the era](handler-sees-a-mix.md) once, as the token was redeemed. The daemons never see the request, so they cannot tell when it ends.

## The fix
They now take it to last until the bearer replies. A branch that has new vouchers, or must reach a new era, *briefs* the hosts of its bearers. Until those have answered it shows nothing, and its host does not clear that era.
A bearer's host answers once it has validated, and has briefed the bearers that were called after its own, since a proxy may pass the request on. So no two answers wait for each other, and none waits for a lock.

## What it costs
Two new messages between peers. A reply that brings the voucher of a further host waits for a round trip to each bearer that is still at work on another host, or for that bearer's reply if it is sooner. It waits for a force too, since
a brief is pledged, unless `machines_are_never_set_back`. Requests that do not overlap with other calls cost no more while nothing fails.

## Tests
`a_bearer_relies_on_all_that_its_issuer_is_shown_while_the_request_lasts`, unchanged, and `an_issuer_is_shown_nothing_that_would_be_a_mix_to_its_bearer`, `nor_can_a_writer_commit_beside_such_an_issuer`,
`a_bearer_at_the_end_of_a_chain_of_proxies_relies_on_the_same`, `an_issuer_waits_for_its_bearers_host_only_until_that_hears_it_or_the_bearer_replies`, and a planted bug.

In the token's case of `nobody_is_shown_a_mix_by_two_calls_at_once` the bearer is now stopped before the writer commits, which the story demands besides what it did. The check of a token's response, which that case
used to reach, has `nor_if_the_writer_has_called_by_a_token`.

## An independent check
Stories with the bearer's host replaced [still showed a mix](bearer-on-an-old-copy.md), which is fixed. By reading, a brief cannot overtake its call, a lost one is repeated since its branch then stands still, and a token that is redeemed late gets the vouchers of that moment.

## Since then
A request is now [complete before it gets its token](set-back-handler-sends-what-it-read-unpledged.md). Briefs, `pledge_lock` and the pledges beside a token are gone, and their tests were restated.

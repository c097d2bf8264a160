---
state: fixed
---
# A streamed request could show a mix to a bearer on an old copy of its host

New.
Found by the independent check of [another fix](streamed-request-shows-a-mix.md).

## How it showed
In a story, a bearer read its server's data, and its host was then replaced. A writer changed that data on the successor, and more on another host. The issuer was handed the second change while its request was still under way, and could
stream it to the bearer. That worked with the defaults if the issuer was on the old copy too, and with `machines_are_never_set_back` wherever it was.

## The cause
[A brief](streamed-request-shows-a-mix.md) validates the vouchers that the bearer's host has collected, and so does a reply to a local issuer. But a host adds its own only when something leaves it, or when it delivers a call.
An old copy is found out only by its own voucher, whose ceiling it cannot raise.

## The fix
A host whose era is above its ceiling, and on which a handler with locks is at work, adds its own voucher before it answers a brief or hands over a reply, as it already did for a call (`txn/branch/showing.rs`).

## What it costs
After a restart in the fleet, such a reply or answer waits once for the force that raises the ceiling.

## Tests
`nor_to_a_bearer_on_an_old_copy`, of whose four cases three failed.

## An independent check
Its story fails without the fix. By reading, an issuer on the old copy sends its voucher with the call, and a stateless proxy there is called before its bearer, which is validated. Nothing was found.

## Since then
A request is now [complete before it gets its token](set-back-handler-sends-what-it-read-unpledged.md). Briefs, `pledge_lock` and the pledges beside a token are gone, and their tests were restated.

---
state: fixed
---
# A machine that was set back could forget a read that it had sent on with a token, and the bearer was then shown a mix

New.
Found by the independent check of [another fix](set-back-host-forgets-a-brief.md).

## How it showed
An issuer read after it had got its token, and put what it read into the request. If its machine was then reverted with its memory to between the two, and that request was still under way, its bearer could be shown a mix.
So it could if the request was complete before its token, and the second history drew the same secret.

## The cause
The lock, or the voucher for it, went back with the machine. Nothing gave that away, since the value had left by the application's own transport without [a pledge](set-back-forgets-what-was-not-logged.md).

## The fix
- A token shows its secret mixed with the microsecond of its issue. So it is good only in a history that has issued it, and that takes no force.
- While a branch has a token out, each reply to its owner or its handlers is pledged before it is handed over.
- A handler reads its own server's data without a word to its host. So while it has a token out it asks for a force after each lock, and while any token is out a `Force` writes a pledge. The stores of both SDKs, Python's `Locks` and
  the PostgreSQL service do so by themselves. Any other server calls `pledge_lock`, and [one that does not is still exposed](set-back-handler-sends-what-it-read-unpledged.md).

These pledges hold the time, so that a second history cannot repeat one after some other read.

## What it costs
No message changes. A reply or a handler's read that overlaps with a request by token waits for one force. Of several such requests at once, all but the last to end do too. One request at a time costs nothing more.
With `machines_are_never_set_back` such a read still takes a round trip to the local daemon, and waits for whatever that has gathered.

## Tests
`an_issuer_that_is_set_back_leaves_no_request_under_way_that_shows_a_mix` has the same faults and the same last assertion. But it had taken for granted that the writer commits in the second history, which is now found out.
So the writer commits only if it is served, as it is without the fix. New are `nor_if_it_forgets_a_return_from_another_host`, `nor_if_it_draws_the_same_secret_again`, `nor_if_it_is_a_handler_that_forces_after_its_lock`,
`a_reply_that_waits_for_the_sake_of_a_token_ends_with_its_transaction`, and with real processes `a_handlers_read_costs_a_pledge_only_while_it_has_a_token_out` and its twins in Python and for PostgreSQL. The last of those counts no pledge, and fails, if a statement does not call `pledge_locks`.

## An independent check
Only by reading, and only the core's part. A return to before the token, to between the token and a read, and to while a reply is held were traced, for an owner and a handler, and none shows a mix.
The issuer also takes a secret in its undated form, but no token shows that. The stores of the SDKs were not read.

## Since then
A request is now [complete before it gets its token](set-back-handler-sends-what-it-read-unpledged.md). Briefs, `pledge_lock` and the pledges beside a token are gone, and their tests were restated.

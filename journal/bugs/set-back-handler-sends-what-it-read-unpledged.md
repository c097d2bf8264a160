---
state: fixed
---
# A server that took its own locks could show a bearer a mix, if its machine was set back

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A handler on a custom server had a request with a token under way, took a lock without calling `pledge_lock`, and sent on what it read.
If its machine was reverted with its memory to just before that lock, the bearer could be shown a mix.

## The cause
A request could still be written after its token was issued. The lock was taken, and the value left, with no word to any daemon.

## What was tried
We first argued that nothing could mend this: the reverted daemon holds the same bits as if the handler had not yet read. That is true only while a request may be streamed.
Streaming had already cost four fixes: [briefs](streamed-request-shows-a-mix.md), [pledged answers to them](set-back-host-forgets-a-brief.md), [a voucher for old copies](bearer-on-an-old-copy.md),
and [a force for every read beside a token](set-back-issuer-forgets-what-it-sent.md). Pledging every request does not help, because the lock comes after the pledge.
Refusing every call and read while a token is out would be airtight, but would forbid a request in parallel with other work, which is common and harmless.

## The fix
A request is complete before it gets its token. A snapshot is then either older than the token, which the second history refuses, or newer, and has every lock and voucher that the request rests on.

- `Carry` and Python's `request` read a streamed body to its end before they ask for a token.
- The `send` of `carry` may not call or read in its transaction. The SDKs refuse that. They cannot see a value that another task hands to `send`, so that part is the caller's contract.
- All four earlier fixes are deleted, but for the time in the token's secret: two peer messages, `briefs.rs`, `pledge_lock`, and the pledge of each reply beside a token.

## What it costs
Client streaming. A reply or a read that overlaps with a request no longer waits for a force or for the bearer's host.

## Tests
`a_token_is_refused_after_its_issuer_is_set_back_to_before_it` and `an_issuer_that_is_set_back_to_after_its_token_knows_what_the_request_rests_on` play the rollback on both sides of the token, for an owner and for a handler that tells its host nothing.
`a_streamed_request_is_complete_before_it_gets_its_token` and `the_send_of_carry_can_neither_call_nor_read` have twins in Python, and the second one for PostgreSQL.

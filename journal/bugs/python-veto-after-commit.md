---
state: fixed
---
# A Python request was told of a veto while its transaction committed without it

New.
Found by the independent check of [another fix](cached-response.md).

## How it showed
An owner left its block while a request was under way in another task, so the commit waited for it. A cache answered that request. It raised `Vetoed`, and the transaction committed all the same.

## The cause
The token's return woke both the commit and the request, and [the response was judged](cached-response.md) only after the commit had been sent.

## The fix
It is judged as the token returns, before either wakes. In Rust the commit can still come first, and the request's error then claims no abort.

## Tests
`test_a_commit_that_waits_for_a_request_heeds_its_veto`.

## An independent check
By reading, the judgement is registered before any waiter's callback, so it precedes a commit or a reply, also in the blocking form and after a cancellation. Its test passed again.

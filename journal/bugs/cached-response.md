---
state: fixed
id: W12
---
# A cached success was passed on as the handler's, and the stale read committed

W12.
Found by the independent reviews of `7223469`.

## How it showed
A cache answered with an earlier response. The client read the balance from before an acknowledged commit, and committed.

## The cause
Any response was passed on if nobody had redeemed the token.

## The fix
`Carry` and Python's `request` pass on a response without the receipt only if it is an error, bears no other receipt, and is neither 404 nor 410, which caches keep unasked. Anything else aborts, even if the error is
swallowed. It is a veto, because a service without the middleware may have done the work, and a retry would repeat that. Requests and responses now tell caches to keep out.

## What it costs
A redirect or a 404 from a proxy aborts the transaction, and so does a success from a service without the middleware.

## Tests
`a_response_with_the_receipt_for_another_request_aborts`, which is the first reproducer, `only_an_error_is_passed_on_without_the_receipt` and `test_only_an_error_is_passed_on_without_the_receipt`.

## An independent check
The Rust test with a cache fails with the fix taken out. In Python a commit that was already waiting for the request overtook the veto, which is [now fixed](python-veto-after-commit.md).

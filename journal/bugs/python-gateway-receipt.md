---
state: fixed
id: W15
---
# A Python gateway that passed on the headers of a response aborted every time

W15.
Found by the independent reviews of `7223469`.

## How it showed
Its caller heard that the response was lost.

## The cause
The middleware added its receipt beside the one that had been copied, and the client joined the two.

## The fix
It replaces any receipt, as the Rust middleware does.

## Tests
`test_a_gateway_may_pass_on_the_headers_and_the_rejection_of_a_response`, which begins with the first reproducer.

## An independent check
Checked by reading, and by running its test. Nothing was found.

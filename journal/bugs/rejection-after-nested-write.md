---
state: fixed
id: W2
---
# Half a call committed when its handler rejected after a nested write

W2.
Found by the independent reviews of `7223469`.

## How it showed
A handler added tea at one server, failed to take it at another, and passed that rejection on. The owner caught it and committed, with five crates out of nowhere.

## The cause
Only the handler's own writes turned a rejection into a veto.

## The fix
A reply may now say `changed_nothing`, and the daemons pass that to the caller, through tokens too. In both SDKs a rejection becomes a veto if any call of the handler, even an abandoned one, was
answered without that word. Stores and stateless servers know when to say it, and so does a server that offers a read-only vote.

To veto after every nested reply would have needed no new field. But a handler could then not look something up and say no, and a gateway could not pass on a 404.

## What it costs
One optional field in `CallResult`, which is safe to ignore. A rejection after a call to any other kind of server, such as one in front of PostgreSQL, is now a veto even if that call only read. So is one after
a call through a daemon or an SDK that does not know the field.

## Tests
`a_rejection_after_a_nested_write_aborts_and_one_after_a_nested_read_does_not`, `an_error_after_a_request_that_wrote_aborts_and_one_after_a_rejected_request_does_not` and
`test_a_rejection_aborts_after_a_nested_write_but_not_after_a_nested_read`. Their first cases are the first reproducers.

## An independent check
The tests of a nested call fail with the fix taken out, in both SDKs, and the first reproducers pass. Tokens and abandoned calls were checked by reading.

---
state: fixed
---
# `Carry` holds a streamed response of any size in memory

Found by an independent check.

**Cause.** It relied on the limit at the handler's end.

**Fix.** Its own limit holds for a response of unknown length, and a longer one vetoes the transaction. One that states its length still has no limit, since a handler may send any body in one piece.

**Cost.** A caller that expects over 16 MiB in a streamed or gRPC response needs `with_stream_bytes_max`.

**Test.** `a_response_of_unknown_length_is_vetoed_past_the_callers_limit`.

---
state: fixed
---
# The manual says that a request may be any bytes, but one prefix is refused

Found by an independent check.

**Cause.** That prefix marks the requests that a store answers itself, and whose rights the daemon checks.

**Fix.** The caller's SDK puts a zero byte after the prefix, with which no such request begins, and the server's takes it out.

**Cost.** That byte counts against the limit of 1 MiB. A server with an earlier SDK does not take it out.

**Test.** The conformance case `payloads_arrive_byte_for_byte`.

# The manual says that a request may be any bytes, but one prefix is refused

Found by an independent check. Fixed.

Only the manual has changed: it now names the prefix. The refusal stays, since the daemon recognizes by that prefix the requests whose rights it must check, and a service must not pass one on for its callers.

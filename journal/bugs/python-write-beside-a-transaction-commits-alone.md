---
state: fixed
---
# In Python, a write on a connection that had not joined stayed after an abort, and each retry repeated it

It was a known limit, and an independent check showed it twice. An owner forgot to join, and charged one shipment up to ten times. A joined Django view wrote through a second alias and from a thread, and both writes outlived the abort.

**Cause.** The proxy refuses such a write only if the connection's login asks for that. It cannot know what the client's thread is working for.

**Fix.** The package knows that, and [refuses the write](../unjoined-writes-in-python.md) unless it is within `amalgam.outside()`. A refusal vetoes the transaction even if it is caught.

**Cost.** An upgrade step for programs that mean such a write. A read beside a transaction takes two or three more round trips. [Some writes are not seen](unwatched-python-write-commits-alone.md).

**Tests.** `test_a_write_on_a_connection_that_has_not_joined_is_vetoed_unless_it_is_marked`, and the first five in `test_unjoined.py`.

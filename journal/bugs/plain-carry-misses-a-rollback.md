---
state: fixed
---
# With `carry` and no digest, an owner can commit with the response of a run that a VM rollback has undone

Found by an independent check.

**Cause.** The handler runs again and may answer otherwise. Only a digest tied a response to its run, and that was optional.

**Fix.** If the work gives no digest, or its issuer compares none, the door confirms once the response is complete, and lets it go only if that succeeds. A confirmation logs a pledge at the host's replicas. The pledge now includes the time, so a second run cannot make the same one, and is found out. The issuer says that it compares none in the first two bytes of the token's secret, which earlier daemons and doors pass on unread.

Demanding a digest was rejected, since it would refuse every program that followed the manual.

**Cost.** One `confirm` for each request without a digest. HTTP and gRPC middleware and `Door::join` pay nothing. Such a secret has 112 random bits. Doors and daemons of earlier releases give no protection.

**Tests.** `only_one_run_of_a_handler_can_confirm` rolls a host back. `without_a_digest_only_a_confirmed_run_responds` plays the door's side, in Rust and in Python. No real machine was rolled back.

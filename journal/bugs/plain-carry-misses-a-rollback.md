# With `carry` and no digest, an owner can commit with the response of a run that a VM rollback has undone

Found by an independent check. Open.

The handler runs again and may answer otherwise. The SDK never sees a response that travels by the program's own transport, so only the program can pass its digest. HTTP and gRPC always do. Demanding one would break every such program, and was not tried.

`test_a_carry_without_a_digest_notices_a_response_from_another_run` is expected to fail.

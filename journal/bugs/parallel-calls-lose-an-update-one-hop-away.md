# Two parallel calls of one transaction lose an update if their handler reads a key by one call to a store, and writes it by another

Found by an independent check. Open.

A store [orders the calls that it gets](../parallel-calls.md), and these four are serial there: read, read, write, write. It is not told which of them come from one handler elsewhere. An owner's own parallel tasks can do the same, and those look like one task even to its daemon. Read and write in one call.

No fix was built. For handlers, the daemon could pass on each call's whole line of ancestors, and the store could keep its graph until the transaction ends. The nearest caller alone would not do, since it would veto a handler whose nested call has changed the key.

`test_parallel_calls_lose_no_update_in_a_store_one_hop_away` is expected to fail.

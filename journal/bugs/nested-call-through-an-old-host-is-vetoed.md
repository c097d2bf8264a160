---
state: fixed
---
# In a half upgraded fleet, a store's call back to itself through a host of 0.2.0 waits a second, and is vetoed

Found by an independent check.

It has the cause, the fix and the test of [a callback through an old host](callback-through-an-old-host-is-vetoed.md).

---
state: fixed
---
# With no fault, a call's reply is held until an unrelated parallel call returns, and the transaction times out if that call waits for the owner

Found by an independent check.

Kind: hang or crash. It came with "Prove an id before its owner gets it, and recheck locks before a reply".

## The promise
An owner's calls run in parallel. By the manual, a reply waits only for a plain two-phase server's host to confirm its locks.

## The steps
Four hosts, with stores that have `coordinator_log=False`. An owner on host 0 calls host 2. It then starts a long call to host 1, whose handler calls host 2. Meanwhile it calls host 3, which answers at once.
That reply is not shown until the long call has returned. If the long call waits for something that the owner does next, the transaction stands until its deadline.

Three of three tries time out. With stores that vote in their replies, or with the build before the change, all three commit in 0.3 s.

## The cause
The recheck's confirmation fetches a new ballot from host 2. Its `taken` names host 1's call, which is still running, and which only host 1's return can confirm. So `is_accounted_for` turns false for a reply that was accounted for when it came.
Before, that could happen only if the owner's own parallel calls met on one host.

## The fix
The recheck is [undone](../proved-ids-and-rechecks.md). No test plays this hang.

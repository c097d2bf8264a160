---
state: fixed
---
# In a half-upgraded fleet with no fault, a veto is now and then reported as `failure`

Found by an independent check.

Kind: other (minor: a wrong reason, and `transact` retries it).

## The promise
Every abort has its true reason, and none says `failure` without a fault.

## The steps
Two of four hosts run f5844a5e. Owners make random nested and parallel calls and checkpoints, some handlers veto, and nobody calls `confirm`.
Two runs gave 4 and 1 of "a server vetoed it, but its hosts did not all confirm their calls", in about 3,900 vetoes each. With the build before "Prove an id before its owner gets it, and recheck locks before a reply" on the new hosts, there was none in 4,135. With only new hosts, and `confirm` too, there was none in 3,096.

## The cause
Most likely cancelled-confirmation-hid-a-veto, which the old hosts still have. Rechecks now send them confirmations for programs that never ask for one.

## The fix
The recheck is [undone](../proved-ids-and-rechecks.md). The same script then had 8,204 vetoes, and no failure. No test plays it.

---
state: open
kind: stall
---
# If busy hosts get SIGTERM more than a second apart, a store may stay closed until another group is back

Found by an independent check of the manual, and then played in a test.

## How it showed
Two guardians of a birth host stop, and its owner then asks to commit. The other hosts stop later. A store at which that transaction has read and written stays closed at its next start, until the birth host's group runs.

## The cause
A stopping guardian [waits only a second for its ward](three-needless-waits.md). The ward then decides nothing, so the store stops in doubt, with read locks that it cannot take again.

## The fix
In 312ac968 a ward counted a guardian as gone once that had waited for 700 ms. If that left no majority, it aborted its own transactions while it still could.
The test below passed. But seed 90341017 then aborted a transaction as `failure` although its hosts were well, so the change was undone. That was not traced. Stop the owners first.

## Why it was called a bound
Forcing each vote in its own group would end this wait. In the simulator, with 24 hosts and round trips and fsyncs of 1 ms, that took p50 from 6.9 to 11.6 ms, and fsyncs from 4.0 to 9.4 a transaction.
That is too dear for a wait that loses nothing. [The guarantees](../../docs/guarantees.md#when-a-restart-waits) state it.

## Why it is open
A fix passed its test, and was undone for one needless abort that nobody traced.

## Tests
`a_store_opens_without_its_birth_group_after_hosts_have_stopped_seconds_apart` is expected to fail.

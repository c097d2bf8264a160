---
state: fixed
---
# A veto was reported as a failure when cancelled calls took over 50 ms to return

Found by the simulator's `Reasons` judge, in seeds 139 and 1099511629076.

## How it showed
A server vetoed a transaction whose hosts were all well. The owner heard `failure`: either "another of its hosts has had to stop it" or "one of its hosts was rolled back". Nothing was lost.

## The cause
A veto reaches the owner only with the proved returns of the cancelled calls, and a branch gave those up after four round trips, or 50 ms.
Round trips are measured by pings, which touch no disk. In one seed the return waited for forces on busy disks. In the other its proof waited for a lazy guardian, because another guardian was dead.

## The fix
While the cause is unknown, or is a veto, a branch waits at least 400 ms for the returns. Aborts with any other known cause are as quick as before.

## What it costs
If a callee is silent, such a transaction keeps its locks up to 350 ms longer. A veto whose returns take longer still is reported as a failure, since it is not proved.

## Tests
`a_true_veto_reaches_the_owner_although_the_cancelled_calls_return_slowly`.

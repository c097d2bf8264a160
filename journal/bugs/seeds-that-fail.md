---
state: fixed
---
# Four fixed seeds of the simulator failed, two by calling a veto a failure

Found by the simulator, at d61fbf6d.

| seed | what happened | the cause |
| --- | --- | --- |
| 70368744181805 and its twin | With no fault, a vetoed transaction aborted as `failure` | [Hosts gave its returns up too soon](veto-climbs-a-deep-tree-too-slowly.md) |
| 1861 | A call failed on hosts that were well, since a store still waited for commits | The judge overlooked a fault |
| 1099511628681 | A nearly full disk seemed to keep more than it should, at rest | [The judge undercounted what was live](judge-undercounts-long-numbers.md) |

## Seed 1861
After a power loss, host 4 needed the answers of groups 0 and 1 to its fence. The simulator was dropping host 1's appends until 58 ms before the call, and the fences sent to it until after the call.
Host 1 still answered its guardians, so none could take over. The judge excuses a wait for a group in trouble, but took this one for well, since three guardians were. It now knows when a host was last gagged in just these two ways. A cut, or any other loss, is judged as before.

## Tests
`the_seeds_that_once_failed_pass`.

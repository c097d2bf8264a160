---
state: open
kind: stall
---
# With four replicas, a rolled-back ward beside a lost disk can stall its group

Found by an independent check. It is the cost of [a fix for a loss](lost-disk-counts-for-a-false-branch.md).

## How it shows
The ward has written two branches, two guardians hold one each, and the third has lost its disk. Neither holder has heard of a commit beyond the fork. The group decides nothing, although all its hosts run. `amalgam status` says that the logs differ, and names the last resort. That way out has not been tried on real processes.

## The cause
The lost disk may have helped to commit either branch, and the others hold the same bits in both histories.

## Tests
`four_replicas_open_by_themselves_beside_a_fork_and_a_lost_disk` is expected to fail.

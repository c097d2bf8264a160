# Three disks were restored across reboots, and the fourth replica saw it and said nothing

New. Fixed.

## How it showed
The fourth replica is as a rule far ahead of any backup. The three pulled its log and opened, and nobody learnt that the commits which it had just missed were gone.

## The cause
A knock did not say whether its sender had proof, and no replica compared the knocks with what it knew to be committed.

## The fix
A replica that finds a majority at the gate, all without proof and all short of its committed entries, names them in its log and raises `AmalgamMajorityWasBehind`.
That only ends the silence. [The loss](bug-three-bad-disks-across-reboots.md) remains.

## What it costs
Knocks gained an optional field. Two bad disks beside a laggard that has rebooted raise the alert too, although nothing is lost.

## Tests
`a_replica_that_is_ahead_of_three_disks_without_proof_raises_an_alarm`. On real processes the fourth now names the three, and a plain power loss raises nothing.

## An independent check
The test fails if knocks are ignored. `disks_that_are_replaced_in_turn_raise_no_alarm_and_nor_does_a_power_loss` was added for the other side, and passes. By reading, disks that are replaced in turn in an idle group can raise a false alert if their news of having caught up is lost.

---
state: fixed
---
# The manual's examples of `restore` and `rescue` failed for a cluster with six replicas

Found by an independent reading.

## The cause
Both name four machines, and both commands kept the old number of replicas.

## The fix
They fall back to four if there are too few machines, and say what that survives. Fewer still need `--replicas`.

## What it costs
Nothing.

## Tests
`a_cluster_with_six_replicas_is_restored_onto_four_machines`.

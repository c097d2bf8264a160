---
state: fixed
---
# On Kubernetes a drained host blocked all evictions, and a rolling update did not wait for guardians

Found by an independent reading.

## The cause
The readiness probe asked `/readyz`, which says whether transactions may begin there.

## The fix
It asks `/soundz`, which says whether the host's replicas have caught up. The pod of a removed host is still never ready, since a StatefulSet can drop only its last pod. The manual says so.

## What it costs
A drained pod stays in any Service that selects it.

## Tests
`a_drained_host_passes_the_probe_by_which_pods_are_disrupted`. Nothing was run on Kubernetes.

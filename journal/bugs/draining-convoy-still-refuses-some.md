# A draining convoy can still turn away some owners under a light load

New. Open.

## How it showed
With no fault, on an idle machine, ten locks are each held for 4 s while 300 owners queue for each. Chains and deadlocks run beside them.
In one seed of three, 34 members of one convoy were aborted as `overload`, in the 0.6 s after its holder let go. `867efd1f` turned away nobody in those seeds. No data was lost.

## The cause
It was not traced. [The earlier fix](draining-convoy-refuses-owners.md) is known to leave [some convoys on a contended server](../one-cap.md#draining-convoys) unprotected, and this may be such a case.

## Tests
`scripts/audit --seed 21 --only convoys_and_chains`

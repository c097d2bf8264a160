---
state: fixed
---
# A host that kept crashing could stop cleaning its log for good

Found by the simulator.

## How it showed
In seed 1099606644184, two copies of a host pushed each other out for a minute. The floor of one log stayed at segment 295 while it grew to 2,000, and the host then needed over 20 s to open.

## The cause
A run that does not live to the end of its readback cleans only as far as it knows the fate of every entry. A hole stops that, and so can an entry that a later ledger has passed over. We infer that the seed met the second: its log had no hole. Each run then read the same few segments, and freed none.

## The fix
The start of an overgrown log reads on until something can be cleaned, if need be to the end.

## Tests
`a_host_that_keeps_crashing_cleans_its_log_beyond_a_hole`, and that seed in `the_twin_of_each_seed_that_once_failed_passes`.

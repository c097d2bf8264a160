---
state: fixed
---
# The fuzzers' cluster met an objection only by luck

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
`the_cluster_reaches_the_rarer_paths` failed with "no objections" after changes that had nothing to do with them, and passed again after others.

## The cause
A host objects when it loses something after it has voted. In that cluster whole hosts crashed, but no store ever died alone, which is the usual cause.

## The fix
A store now dies at one tick in ten. Reading the counters after each tick was tried first; it found no objection either, and was dropped.

## Tests
`the_cluster_reaches_the_rarer_paths` is unchanged, and passes.

## An independent check
By reading, no check is weaker. But the cluster's workload and dice did change after that test had failed.

---
state: open
kind: full disk
---
# A host with a small disk can stay full, and refuse work, after the load has ended

Found by the audit, on real processes.

## How it showed
In one run of `small_disk_on_one_guardian`, a guardian with 100 MB beside 35 MB of values refused all work for nearly a minute after the large writes had ended, until the audit gave up.
At d64862be, one run of `small_disks_under_four_writers` left a host full too. Both pass in other runs. No loss was seen.

## The cause
It was not traced: the daemons' logs say nothing of their room. [Three earlier causes](small-disks-stayed-full-at-rest.md) are fixed, and [a checkpoint that does not fit](no-room-for-a-checkpoint.md) may explain the second run.
One more way was found by reading. A full guardian brings on a checkpoint only if that frees a quarter of what is live. With less garbage it stays full, although what is live would fit. That needs a tighter disk than the first run had.

## Tests
`a_full_guardian_brings_on_a_checkpoint_however_little_that_needs_to_free` is expected to fail. It shows that one way, and not the audit's runs.

---
state: open
kind: delay
---
# A snapshot can take 9 s to begin, and pause writers meanwhile, while long transactions keep asking to commit

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
It repeats its rounds until one finds no commit under way. See [snapshots](../snapshots.md).

## Tests
None yet.

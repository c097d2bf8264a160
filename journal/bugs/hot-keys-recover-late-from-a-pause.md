---
state: open
kind: delay
---
# In about one run of ten, hot keys recover late from a pause

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Not traced. [A constant was changed](../fresh-seeds.md) on weak evidence.

## Tests
Its test of load passes by its seed.

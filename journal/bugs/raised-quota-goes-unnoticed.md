---
state: open
kind: full disk
---
# A raised disk quota can go unnoticed, and a store at its largest size can be refused for good

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Both fixes went with [reserving space](../reserving-space.md), which was taken back. Neither fault has been shown on the code that stays.

## Tests
None yet.

---
state: open
kind: delay
---
# An asyncio owner that reads `tx.id` before its first reply can fail with no fault, beside a large call

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
[An earlier fix](early-id-fails-beside-a-large-call.md) left this.

## Tests
None yet.

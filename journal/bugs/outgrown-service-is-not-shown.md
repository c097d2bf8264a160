---
state: open
kind: full disk
---
# A service without a standby that has outgrown its disk refuses all writes, and `status` does not show it

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
[The fix for services with standbys](nearly-full-disk-never-fails-over.md) left this.

## Tests
None yet.

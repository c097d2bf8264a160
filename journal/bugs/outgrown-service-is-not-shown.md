---
state: open
kind: full disk
---
# A service without a standby that has outgrown its disk refuses all writes, and `status` does not show it

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
[The fix for services with standbys](nearly-full-disk-never-fails-over.md) left this.

## Tests
`a_service_without_a_standby_is_shown_to_have_outgrown_its_disk` is expected to fail. Its inserts have been refused for 30 s, and the host says only "open" and "serving". On a large disk they commit. A small deletion commits on either.
The test reads what the daemon takes from the core for `status`, so a fix that adds a field must add it there too.

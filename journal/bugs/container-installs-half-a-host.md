---
state: fixed
---
# `amalgam-container install` took half an archive for a host

Found by an independent check.

## How it showed
It told the operator to delete the only copy of the key.

## The cause
tar takes an archive that ends between two files for a whole one.

## The fix
The script demands the archive's end mark, and each file that a host needs.

## What it costs
The archive is on the volume twice for a moment.

## Tests
`a_container_installs_only_a_whole_host`.

---
state: fixed
id: W13
---
# `amalgam log verify` said that no record was missing when most were

W13.
Found by the independent reviews of `7223469`.

## How it showed
The disk of a host that was killed while it fetched its records was called sound, with exit code 0.

## The cause
The examination left out each replica's gaps.

## The fix
A disk with gaps, or with a replica that is not yet rebuilt, is called "incomplete". The command names the servers, and exits with 1.

## Tests
`a_disk_that_has_yet_to_fetch_records_says_so_when_it_is_examined`. The first reproducer passes.

## An independent check
The first reproducer passes, and the command calls logs of format 4 sound. The rest was by reading.

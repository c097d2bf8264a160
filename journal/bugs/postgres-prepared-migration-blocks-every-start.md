---
state: fixed
---
# A prepared transaction that had locked `amalgam_commits` kept the service from ever starting

Found by an independent check.

## The cause
A start reads that table before it finishes anything.

## The fix
A transaction that has changed or locked it is vetoed. One that an earlier version has left prepared must still be finished by hand.

## What it costs
A migration over all tables must leave that one out.

## Tests
`the_table_of_commits_can_be_read_beside_writers_and_never_locked`.

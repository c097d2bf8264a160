---
state: fixed
---
# An entry that had been given up could stand in for its rotten replacement

New.
Found by the independent check of [another fix](rot-on-every-disk.md).

## How it showed
In a test, a replica held the wrong bytes for a committed record, and would have served them. It takes a machine that was set back with its memory, and later damage to one particular frame.

## The cause
Entries that were not applied before a hole counted if the ledger named their records with the same term. After a fork, two different records have that name.

## The fix
A replica notes in its promises the place of the latest entry that it has given up. Up to there, such records are only spares: they are fetched, and count only if no majority can have another.

## Tests
`an_entry_that_was_given_up_does_not_stand_in_for_its_rotten_replacement`.

## An independent check
By reading only: entries that were written again, and starts before the promises were saved. No flaw was found, but a log of format 4 does not say what was given up before the upgrade.

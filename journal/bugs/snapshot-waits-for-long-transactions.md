---
state: open
kind: delay
---
# A snapshot can take 9 s to begin, and pause writers meanwhile, while long transactions keep asking to commit

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
It repeats its rounds until one finds no commit under way. See [snapshots](../snapshots.md).

## Tests
`a_snapshot_pauses_writers_for_a_few_round_trips_while_long_transactions_keep_committing` is expected to fail. It drives the SDK's `Opening` with scripted answers.
Of 100 writers on two hosts, one asks to commit in each round trip, and the opening asks for 99 round trips. If none does, it takes under five. The scripted store never ends its pause by itself, as a real one does.

# On a slow link, a standby's copy of a large service made its healthy host count as down

Found by an independent check. Fixed.

## How it showed
At 25 Mbit/s, a standby began to follow a store of 12 MiB. Up to 95 small transactions at another store of its host aborted as `failure`.

## The cause
The import kept 2 MiB on their way to each guardian, whatever the links carried, and answers to pings waited behind those.

## The fix
The import starts with 128 KiB, doubles that after each force that takes under 100 ms, and otherwise halves it. On fast links that costs four more forces. Where every force takes over 100 ms, an import stays at one record or 128 KiB for each.

## Tests
`a_standby_sends_its_guardians_little_at_a_time_while_its_forces_are_slow`.

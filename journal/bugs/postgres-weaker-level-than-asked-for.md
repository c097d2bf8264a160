---
state: fixed
---
# With unlocked reads, a client that asked for `SERIALIZABLE` got `READ COMMITTED`

Found by an independent check.

## The cause
The proxy ignored the level. It ignored `UPDATE pg_settings` too.

## The fix
It refuses both.

## What it costs
Such a client must drop one of its two wishes.

## Tests
`what_would_be_ignored_in_silence_is_refused`.

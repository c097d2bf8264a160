---
state: fixed
---
# `log dump` of a sound log failed now and then while its daemon wrote

Suspected by an independent check, from reading or from a stray failure.

## How it showed
It exited with 1 in two tries of thirteen.

## The cause
A frame that is half written looks like damage.

## The fix
It reads again, and goes on after the last frame that it has printed. Only the same trouble at the same place twice is damage.

## What it costs
Such a log is read more than once.

## Tests
`a_log_that_is_being_written_is_shown_whole_and_only_lasting_damage_counts`.

---
state: fixed
---
# A new authority ended a series of backups

Found by an independent check.

## How it showed
Any cut that failed ended it too.

## The cause
The command kept the key that it had started with.

## The fix
Each attempt reads the directory again. Under `--every` a failed cut is reported, and the series goes on.

## What it costs
A monitor must watch the time of the last cut, not the exit of the command.

## Tests
`a_series_goes_on_after_a_new_authority` and `a_series_goes_on_after_a_cut_has_failed`.

---
state: fixed
---
# A log that had grown long kept its released files for many seconds

Found by the simulator, with seed 1099511629853, the twin of 2077.

## How it showed
After a storm of 85 s, in which slow readbacks let a log grow to over 600 files, its host still kept 204 of them when the judge `Rest` ran out of its 14 s. Nothing was lost.
Seed 2077 had once failed in the same words, and was not traced then.

## The cause
The cleaner had released them all in time. But each file was removed by a chore of its own, with an fsync of the directory. On that disk it removed 70 a second.

## The fix
One chore removes a quarter of the surplus, and 16 files at most, with one fsync. All lie below a floor that a durable label records, so a start ignores whichever of them a power loss leaves.

## Tests
`a_long_log_that_is_released_goes_in_few_chores_and_bears_a_power_loss_in_any`.

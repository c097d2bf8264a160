---
state: fixed
---
# Tests went with their mechanisms, and nothing took their place

New.
Found by the independent reviews of `7223469`.

## How it showed
Nothing showed how early a lock in a lasting rush begins to turn owners away. Two tests of gridlocks ran one seed each, near the limit.

## The cause
The rules that those tests described had been replaced.

## The fix
The rush has a test again. The old one let everybody in until the lock was 7 s behind; the new one demands the 1.5 s that the guarantees state. The gridlocks run more
seeds, and [one of those fails](gridlock-beside-slow-hosts.md).

`the_oldest_that_waits_for_a_host_goes_first` is not restored: such retries now pause for random times, and the backlog goes by the time in the queue, not by age.
`sim-deadlock` needs no owners that can yield, since the detector no longer knows of them.

## Tests
`a_lasting_rush_keeps_the_lock_at_work_and_turns_nobody_away_before_it_is_far_behind`.

# After a power loss, the last few retries can be turned away from a busy key for seconds

Found by the simulator, once begins took a round trip. Fixed.

## How it showed
A transaction was refused as `overload` seven times in a row, and committed 6.9 s after the hosts had started. The cluster had long been calm.

## The cause
A retry that has been failing for a second was marked as backlog, and a lock lets only one such try wait. Retries that need a dead host are backlog too, and keep coming.

## The fix
A retry gets that mark only while its host has a crowd waiting to begin, or lacks spare room or budget. Otherwise it queues like a first try. The slowest then took 4.3 s.

## Tests
`what_a_power_loss_has_held_up_commits_within_five_seconds_of_the_start`.

# After a power loss, five of six replicas wait for the operator if two of them have empty disks

Found by the audit, which then excused it. Open.

## How it showed
One host stays down, two come back with empty disks, and two had missed the last commits. The group stays closed until the sixth is back, or until `fleet vouch --no-disk-was-restored`.

## The cause
Only three of the answers come from a log. The group cannot rule out that those disks were restored too.

## The fix
None was tried. The wait protects commits.

## Tests
The audit's `six_lose_two_disks_with_no_operator` is expected to fail.

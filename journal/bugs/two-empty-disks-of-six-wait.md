---
state: open
kind: stall
---
# After a power loss, five of six replicas wait for the operator if two of them have empty disks

Found by the audit, which then excused it.

## How it showed
One host stays down, two come back with empty disks, and two had missed the last commits. The group stays closed until the sixth is back, or until `fleet vouch --no-disk-was-restored`.

## The cause
Only three of the answers come from a log. The group cannot rule out that those disks were restored too.

## The fix
None is safe. The five that answer are two empty disks and three logs, of which two lag. Let a later commit reach the silent host, the two lost disks and the best of those logs, and restore that one from before it.
The five then hold the same bits, and to open would lose the commit. That is two lost disks and an old one, which a group promises to survive.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
The audit's `six_lose_two_disks_with_no_operator` is expected to fail.

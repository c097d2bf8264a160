---
state: open
kind: full disk
---
# A record that is damaged on every replica makes their logs grow without end

Found by an independent check of the manual, and then played in a test.

## How it showed
One record of host 0 is rotten on all four disks. Host 1 writes and drops 100 segments, and its log then takes 118.

## The cause
A disk may read right again, so the damaged segment is kept. Segments are released only in order, so all later ones stay too.

## The fix
None was built. Cleaning past the damage would end the growth, but destroy what may be the last copy, which `damage_that_no_replica_can_mend_is_not_cleaned_away` forbids.
So the damaged file must stay, below the log's floor. That takes a durable mark, since a start deletes such files, and a readback that copies their records forward. `rescue` and `log verify` must read them too. A mistake there would lose data, and this bug loses none.

## Tests
`a_record_that_no_replica_has_does_not_let_the_logs_grow_without_end` is expected to fail. With one sound copy the log stays small.

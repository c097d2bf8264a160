# A damaged disk that has much to fetch can fill up before it is cleaned

New. Open.

## How it showed
A host whose log has damage, and which restarts while it has more to fetch than its disk has free, fills that disk and refuses all work until the disk is made larger or its log is rebuilt. Nothing is lost.
By reading, the same can happen without a restart, if a record that the damage took is fetched after many others.

## The cause
The cleaner stops at a hole until the records that it may have held are fetched, and fetching may use up the cleaner's reserve. A start cannot tell records that the hole took from those that had yet to come.

## The fix
[Records newer than the start](bug-hole-held-the-cleaner-for-new-records.md) no longer count. Left to try: keep the gaps with each snapshot, fetch a hole's records first, and let only those use the reserve.

## Tests
`nor_does_such_a_hole_if_the_guardian_restarts_on_the_way` is expected to fail.

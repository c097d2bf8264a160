# One client whose work waits for locks can have its host refuse the work of others

New. Open.

## How it showed
If one client's transactions keep waiting for locks, and now and then two stand in a chain, other owners on its host can be refused as `overload` although they need no lock.
Those are owners that cannot yield, and that have more than eight transactions under way.

In a story, 100 brief waits of one client every 400 ms, at a server that nobody else calls, did that to an owner that began 400 transactions a second.

## The cause
After lock thrashing [the host limits all its work](bug-two-chains-throttled-a-host.md) if an eighth of its latest transactions have waited. One client can supply that eighth, and the chains too.

## The fix
None was built. A larger share is no cure, since a client can begin as many as it likes. Left to try: to keep the share for each user, and to exempt from the imposed limit those whose own work meets no locks.
The queue would then have to let them pass others who wait for that limit.

## Tests
`nor_does_one_client_whose_own_work_waits_for_locks` is expected to fail.

---
state: fixed
---
# One client whose work waited for locks could have its host refuse the work of others

New.
Found by the independent check of [another fix](holds-fed-the-thrashing.md).

## How it showed
In a story, one client had 100 brief waits every 400 ms, at a server that nobody else called, and now and then two blockers stood in a chain. An owner that needed no lock, could not yield and began 400 transactions a second was refused as `overload`.
The same client could have the work of other users held, and [marked so that busy locks refuse it](holds-fed-the-thrashing.md).

## The cause
The signs of lock thrashing, the share of troubled work and [the limit that follows](two-chains-throttled-a-host.md) were all the host's. Any client can supply the signs and the share.

## The fix
Signs and shares are kept for each local user, and touch only that user's work (`contention/records.rs`). The limit after thrashing is now apart from the one for processors (`admission/lock_limit.rs`). It binds only the users
for whom it was imposed, and not an owner whose last 64 transactions neither waited nor were turned away. The others pass it, and those who wait for it.

## What it costs
Where several users thrash at the same locks, each is held back only once two of its own blockers are stuck, and they then share one limit.

The owners of one user are still held and marked together. The limit also binds a connection of that user that has yet to end 64 transactions, since nothing tells it from the crowd that the limit is for. Give a client that others should not depend on a user of its own.

## Tests
`nor_does_one_client_whose_own_work_waits_for_locks`; `the_limit_after_lock_thrashing_is_not_for_owners_that_meet_no_locks`, in which the client also has a crowd held; and `the_thrashing_of_one_user_neither_holds_nor_marks_the_work_of_another`.
None has real processes of two users.

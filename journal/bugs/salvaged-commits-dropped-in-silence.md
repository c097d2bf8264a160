---
state: fixed
---
# After the last resort, salvaged replicas destroyed the commits that it had given up

New.
Found by the independent check of [another fix](rot-after-the-last-save.md).

## How it showed
In a test, an entry was rotten on all four disks, and the group was founded anew from one of them. The other three held seven later commits intact. They dropped those without an alert.

## The cause
A void replica is kept if its log may hold a commit that the new one lacks. The entries that a [salvaged](rot-after-the-last-save.md) replica has beyond a hole did not count as its log.

## The fix
They count now. Such a replica is set aside with an alert, and stays until an operator discards it.

## Tests
`commits_beyond_a_hole_are_kept_aside_when_the_last_resort_gives_them_up`.

## An independent check
By reading only: loose entries count both where a void replica is judged and where a blank one is dropped, and a copy that is set aside keeps them through a further salvage. A replica that is damaged while it is being rebuilt keeps none.

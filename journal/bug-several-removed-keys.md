# The keys of several removed hosts of one group can still deceive a host that has missed all their removals

S4. Open.

## How it showed
A host is down or cut off while two of its three guardians, or three members of another group, are removed or replaced. Whoever has all those old keys, and reaches that host before any true peer does, can give it a forged roster, which it passes on.
The replicas of that log are then dropped or set aside. `remove` and `replace` name the hosts that have not heard; copy `cluster.changes` to them before they start.
One key does the same where several hosts of one group have all missed a `replace`, or were restored to before a removal: it and they are a majority of maps that are all old.

## The cause
[A host believes a new link](bug-removed-key-at-a-start.md) once a majority of some group has shown it its map, and it knows the groups only by its own stale map.

## The fix
One key is no longer enough against one such host. To ask most hosts of the fleet instead would raise the number of keys to half of the hosts that it remembers, and make every first contact need most of the fleet in reach; that was not built.
No rule can help a host that remembers only hosts which are all gone, short of certificates that expire soon.

## Tests
`a_host_that_missed_the_removal_of_two_of_its_guardians_does_not_believe_their_keys` is expected to fail.

## An independent check
By reasoning only: the deceived host sees exactly what it would see if it and two true guardians were cut off from the rest, and there the second promise demands that it go on. So no rule in the daemon can both refuse the keys and keep that promise.
What is left to try is to have the authority sign every roster that founds a group anew, which would limit the harm.

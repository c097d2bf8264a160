---
state: fixed
id: H21
---
# A host that lacked over 8 MiB of changes to the map could never be told them

H21.
Found by the independent reviews of `7223469`.

## How it showed
After some 50,000 changes to the fleet, or far fewer rotations of a large fleet's certificates, a host that had lost `cluster.changes` could not get it back from its peers.

## The cause
All decrees that a host lacked were sent in one frame.

## The fix
They travel in pages of 4 MiB, in their order, between hosts and to and from the operator. A host asks for the next, and counts a peer's map as shown only with the last. A decree that retires an authority waits for the last page too.
A host that is shut out cannot ask, so if its history is too long it is sent only the authorities, the admissions and the decree that concerns it.

## What it costs
One optional field. The names of all decrees still share one frame with a page, which bounds a cluster at about 500,000 changes.

## Tests
`a_host_can_be_told_the_map_however_often_it_has_changed` and `pages_of_decrees_add_up_to_the_map_and_a_removed_host_is_still_told_why`. With pages of 100 bytes, the tests of rotations and of hosts that missed many changes passed on real daemons.

## An independent check
By reading only, and nothing was found. Real daemons have still not been made to page.

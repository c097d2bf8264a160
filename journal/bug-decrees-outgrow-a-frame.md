# A host that lacks over 8 MiB of changes to the map can never be told them

H21. Open.

## How it showed
After some 50,000 changes to the fleet, or far fewer rotations of a large fleet's certificates, a host that has lost `cluster.changes` cannot get it back from its peers. Copying the file from another host still works.

## The cause
Decrees are never compacted, and all that a host lacks are sent in one frame.

## The fix
No fix has been tried. They could be sent in pages, in their order, as long as a host that starts counts a peer's map as shown only with the last page.

## Tests
`a_host_can_be_told_the_map_however_often_it_has_changed` is expected to fail.

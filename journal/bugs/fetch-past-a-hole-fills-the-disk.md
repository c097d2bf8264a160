---
state: fixed
---
# A damaged disk that had much to fetch could fill up before it was cleaned

New.
Found by the independent check of [another fix](cleaner-erased-unmended-damage.md).

## How it showed
A host whose log had damage, and which restarted while it had more to fetch than its disk had free, filled that disk and refused all work.

## The cause
The cleaner stopped at a hole until the records that it may have held were fetched, and fetching could use up the cleaner's reserve. A start cannot tell records that the hole took from those that had yet to come.

## The fix
It no longer tries to. A disk that needs room passes its holes as soon as another replica says that it has every record, whatever they held. If none can say so, fetching goes on into the reserve, but leaves what one pass needs.

## What it costs
On such a disk a damaged record may for a while be on one other disk only, before it is fetched again.

## Tests
`nor_does_such_a_hole_if_the_guardian_restarts_on_the_way`.

## An independent check
The rule did not cover [a salvaged replica](salvaged-replica-kept-its-disk-full.md), which is fixed. Reading found no other flaw.

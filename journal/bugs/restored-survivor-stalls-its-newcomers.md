---
state: open
kind: stall
note: >
  That happens if both new members are still being rebuilt, and one has restarted. Run `fleet refound` from the other survivor.
---
# Restoring a survivor just after `fleet reopen` can stall the group

New.
Found by the simulator.

## How it showed
If a survivor of a reopening comes back on an old disk while both other members are still being rebuilt, and one of those has restarted, the group waits until `fleet refound` goes on from the other survivor. Nothing is lost.

Seed 545 of the simulator showed it.

## The cause
It is the price of [not trusting such a survivor](newcomers-trusted-an-old-survivor.md), which lost a commit. A newcomer that has restarted may have been rebuilt before, and may have helped to rebuild the other, unknown to the sound survivor.
The three may then have committed, and all have lost that. The wait is the lesser bug, so that fix stays.

## The fix
None was built. To go on if only one newcomer has restarted would lose that commit in silence.
Left to try: until something is committed in the new epoch, a newcomer must hear every survivor. The sound one would then know of every run that was rebuilt. But the second newcomer would wait for a survivor that has died.

## Tests
`a_newcomer_that_restarts_beside_a_restored_survivor_needs_no_last_resort` is expected to fail.
The simulator's operator now takes the last resort once both newcomers ask for it beside a restored survivor, whether or not one has restarted. No judge has changed, so nothing may be lost by that, and all must come to rest in time.

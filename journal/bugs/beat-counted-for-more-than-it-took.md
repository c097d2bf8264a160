---
state: fixed
---
# A peer was given up to 75 ms less than the patience when answers had just become slow

New.
Found by the simulator.

## How it showed
In seed 2201726346323 at `9f411031`, with a patience of 150 ms, a host counted as down 143 ms after a ping whose answer was on its way. A transaction aborted as `failure` with no fault.

## The cause
By reading, a beat that was begun at one length was counted at the length that beats had at its end. [An earlier check](talking-peer-given-up-early.md) had noted that.

## The fix
A beat counts for no more than it was meant to be.

## What it costs
Nothing.

## Tests
`a_peer_is_not_given_up_early_if_answers_become_slow_during_its_silence`, whose first form failed without the fix. Other fixes had moved the seed by then, so it was not run again.

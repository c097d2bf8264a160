---
state: fixed
---
# An idle standby that had given up a claim never claimed again

Found by the simulator.

## How it showed
In seed 37383815411609 of an unreleased build, two candidates gave up behind a cut link, and still stood by 14 s after it was back.

## The cause
A candidate sets its timer at the start of its turn. One that gave up later in that turn had none.

## The fix
Giving up sets the timer.

## What it costs
Nothing.

## Tests
`a_claim_that_is_given_up_leaves_a_timer`.

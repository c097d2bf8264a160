---
state: fixed
---
# After a service had opened with an old copy, every cut gave a removed host's copy in its place

Found by an independent check, on real processes.

## How it showed
`restore --service` gave data from before the last resort, although the service had committed since.

## The cause
Only a copy that began empty made its number leap. One that went on from an old copy counted on from there, below the removed host's.

## The fix
Every copy that opens after a consent leaps. A serving copy that lies below the leap takes a new number at once, so a fleet mends itself when it is upgraded. For the cuts that 0.4.0 took in that state, `restore --service` passes over a removed host's copy once a consent has given it up.

## What it costs
Nothing.

## Tests
`a_service_that_has_opened_with_an_old_copy_outranks_a_removed_hosts_later_one`, `a_cut_of_the_last_release_gives_the_copy_that_has_gone_on_and_not_a_removed_hosts`, and the model.

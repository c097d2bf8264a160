# One rule for a named service's lost copies

## The problem
Five bugs served an old or empty copy without consent, and one closed a sound service. A claim had three branches: for the first host, for a copy, and for an empty start. Each had its own test for a loss, and the fleet's commands, a cut and a rescue had three more.

## The rule
**A copy opens only if nothing since its last write can have lost a later one, or the operator has said so.** It is `Service::is_in_doubt`, and everybody asks that.

| what can lose a copy | how the rule knows |
| --- | --- |
| a last resort on a host that was listed before it | the epoch in that group's roster, or in its answer to the claim |
| any such loss before a restore or a rescue | the record that `Service::inherit` puts into the new map |
| the disks that a rescue lacks, or a removal without a log | the command has the operator's word. A copy that is known to be outdated is in doubt all the same |

A consent lifts every earlier doubt, by the order of the decrees. It also makes the numbers of all later copies leap, from the highest that the cluster has inherited.

## Options
- **Compare numbers, as before.** A doubt was "copy N is outdated", and a consent "after copy M". A removed host can hold N > M, and then the consent never covered the doubt. The order of the decrees has no such gap.
- **Make the last resort a decree.** A host that was down would still have to hear of it before it claims, and stored maps would need the old test too. An answer comes from the very group that was founded anew, so it cannot be missed.
- **Let cuts pass over removed hosts.** That is wrong for a service that was removed with its only host, and for a rescue in which a removed host has the newest copy that is left. `restore --service` does it only after a consent, for the sake of older cuts.
- **Carry the count of changes through a restore.** Cuts of 0.4.0 lack it. The highest number is in every cut already.
- **Let a service that has run through a last resort lift its own doubt.** It has lost nothing, so that would be safe. But it needs a record in the copy, and the manual promises the wait. Not built.

## The model
`crates/core/tests/lost_copies.rs` runs the real `Service` through claims, listings, removals, last resorts, consents, restores, rescues and hosts that were down: all orders of six steps, and 20,000 histories of forty. It fails if answers lack the last resort, or if a new cluster inherits no doubt or no number. A claim is one step there.

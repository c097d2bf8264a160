# A guardian that a dead copy of its host has outbid stays out until its own group has a majority

New. Open.

## How it showed
Two copies of a host have run, and the one that is gone left the higher incarnation in a group that the other guards. If the survivor's own group has no majority, it takes no part in that other group either.
With one more replica down there, decisions wait for more than 5 s, although three replicas reach each other. Nothing is lost.

Seed 2199233262179 of the simulator showed it. The judge excuses this wait unless `disks_are_never_restored` is set, and no document named it.

## The cause
Only a majority of the host's own group can show that the rival is no successor. Until then this copy may be the old one, and must not vote beside the new.

## The fix
None was tried. The operator's word that the old machines are off could let it outbid the rival at once. Without a word, it cannot tell a dead rival from a live one that is out of reach.

## Tests
`a_guardian_that_a_dead_copy_has_outbid_serves_although_its_own_group_has_no_majority` is expected to fail. The judge is unchanged, so a rare seed with that setting fails as `DecidedInTime`.

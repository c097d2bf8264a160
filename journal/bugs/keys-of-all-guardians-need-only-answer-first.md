---
state: fixed
---
# A host that had missed the removal of all its guardians believed their keys, although true hosts were in reach

Found by an independent check of [an earlier fix](removed-keys-need-only-answer-first.md), from reading, and then shown with 0.4.0 on real processes.

## How it showed
A host was down while all its guardians were removed. It started beside old copies of them, and its owners' commits were lost once it met a true host.

## The cause
A host that had just started waited only for its own group. If that answered in full, it asked nobody else. In a fleet of over 48 it asked nobody else within its second in any case.

## The fix
It now also asks every other host at once, and waits until each has answered or could not be dialled, or for a second. One true answer brings the removals.
In a fleet of over 48 it asks eight that lie far apart, since links between all hosts [have stalled such starts](rebooted-fleet-links-all-hosts.md). A thief must have their keys too, or keep them away.
A host that loses its last guardian while it is already asking waits in the same way.

## What it costs
Up to 44 handshakes at a start, which hosts on separate machines make anyway. A start takes a dial's time, 250 ms, longer while one of those machines is off, and up to a second longer while one is paused.

## Tests
`the_keys_of_all_its_guardians_are_not_believed_while_another_host_may_yet_answer` and `a_host_of_a_wide_fleet_asks_a_few_outsiders_from_all_over`.
On seven real hosts whose true ones were paused for 0.7 s, one run lost the commit with 0.4.0, and one kept it with the fix. That race is not among the tests.

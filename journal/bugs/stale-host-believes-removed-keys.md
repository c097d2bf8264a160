---
state: bound
id: S4
---
# A host that has missed several removals believes the removed keys

S4.
Found while S4, which an independent review had reported, was being fixed and checked.

## How it showed
A host has missed the removal or replacement of two of its three guardians, or three members of another group, and whoever has all those keys keeps its true peers from it [for a second](removed-keys-need-only-answer-first.md). That means [all of them](keys-of-all-guardians-need-only-answer-first.md), or in a fleet of over 48 those that it asks. Until it meets one, that host can be stopped, lose its own replicas, or give its services wrong answers.

`remove` and `replace` name the hosts that have not heard. Copy `cluster.changes` to them before they start.
One key does the same where several hosts of one group have all missed a `replace`, or were restored to before a removal.

## The cause
It sees exactly what it would see if it and two true guardians were cut off from the rest. There the second promise demands that it go on.

## The fix
So no rule in the daemon can both refuse the keys and keep that promise. [Seals](several-removed-keys.md) keep forged rosters from spreading, except for a group that was stalled when the keys were shut out.
They do not undo what the keys have said of transactions. Only certificates that expire within hours would bound the time, and every host would then need the authority that often.

## The two histories
Host 6 is switched off at time T. Two of its three guardians are G and H.

| | A: a cut | B: the theft |
| --- | --- | --- |
| after T | G and H are switched off too | G and H are removed, and a thief has copies of their directories from T |
| an hour later | host 6, G and H start, and reach nobody else | host 6 and the two copies start, and reach nobody else |

Host 6 has the same disk and clock in both, and gets the same bytes under the same keys. Let the three be paused in place of switched off, and they are a majority with sound disks in A, which must decide within 5 s. So host 6 acts on their word in B too.
Certificates that expire would bound how long B can last. But a cut that outlasts them would then stop A.

## What is fixed
A forged roster that left a ward out of its own group stopped that host for good, as removed. One with no members made a host answer for a group as if it were dissolved. No host now takes either until it has the signed decree of that removal. That costs nothing, since a true sender passes the decree on too.

The other harm stays. In history A the two guardians may take a seat from host 6, replace its replica with a later snapshot, or tell it of a newer instance of itself, and none of those has a decree. Setting each dropped replica aside was weighed, and would not stop the snapshot. The true members still have the log, so host 6 counts as one lost disk.

## The bound
A host that has not heard of removals believes their keys if they make a majority of some group with it, until it meets a true peer or they expire. With a transaction in doubt on that host, history A leaves it no choice but to decide.
A `remove` that waited for every host would never end if one were dead. CockroachDB's check for revoked certificates is off by default, and its strict mode locks everybody out when the responder is out of reach.

## Tests
`a_stale_host_believes_the_removed_keys_of_a_majority_of_its_group` plays the bound. `a_host_that_reaches_only_removed_keys_does_not_stop_on_their_roster` passes.

## An independent check
By reasoning only, the proof holds. The keys can replay what their hosts would have sent had they never been removed, and the stale host's disk is the same in both histories. Only its clock could
differ, and not even that if the removals took less time than a cut may last.

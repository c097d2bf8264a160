---
state: fixed
id: S5
---
# Hostile servers of several users could delay the breaking of a deadlock among their own callers

S5.
Found while S5, which an independent review had reported, was being fixed and checked.

## How it showed
If the members of a cycle have all called hostile servers of several local users, which have invented waits for them half a second beforehand, the cycle may end late or as `timeout`. One such server is enough while
an honest server of the cycle has just been late with a check of old waits, or has had to deny one.

## The cause
A sweep may expose only one liar, which is then left out for 3 s. [Those of one user are doubted together](many-liars-can-shield-a-cycle.md), but users can still take turns. The second case is reasoned: the honest server is left out along with the liar.

## The fix
[Every knot is now confirmed before its victims are chosen](../confirm-first.md), whatever its size and the load. A liar can say yes, which ends a cycle, or be left out. Nobody is doubted any more.

## What was tried before
Any server of an accused cycle could let it down, so the cycle must be picked after the servers have answered. While any server is doubted, a sweep that has accused somebody is followed by a *poll*. That asks about every edge of the knots at once, and chooses victims from the edges that were vouched for. The victim's root then asks only the members' roots. A liar can say yes, which ends the cycle, or be left out.

An earlier daemon skips `Accusation.is_polled`, and asks the servers again as before.

**What that left.** The servers share 1,024 questions evenly, and one with more edges than its share is not asked. Nor does a host poll while it is short of CPU or packets. So liars can still shield a large knot.
A first version asked about as many of each server's edges as fitted. In a gridlock beside slow hosts, a cycle then stood for 3.2 s, presumably since the poll's victims refuted the sweep's accusations.

**What was rejected.** To leave a user out for longer only takes more users. To accuse a victim of a cycle through each server is no cure, since liars can put all of them in every cycle, and let one deny it.

The liars gain little. Any one of them could abort the same transactions by a veto, or hold them until their deadlines by never replying.

## Tests
`liars_of_many_users_keep_no_knot_of_many_waits_standing`, which failed before. The other tests of liars in that file pass as they did.

---
state: fixed
---
# The simulator took any fault for the cause of any `failure`, and believed every `overload`

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
It hid wrong reasons. A `failure` was judged only while the whole fleet was well, or all but one outcast. One full disk excused every later `overload` of the run, and a
store's word was enough for any.

## The cause
The judge `Reasons` had one flag for the health of the fleet, and one for its room.

## The fix
A `failure` needs a cause on a host that the transaction had called or was born on, on a link between those, or in a token of its own that the application mishandled. A host counts as failed until it is open with all
its servers, and while it has no well majority, and for a second more. An `overload` needs a full disk on one of those hosts, or a lock for which others really wait.
If the owner has no tries to spare, that lock must also have changed hands lately. No `conflict` is accepted at all, as before.

A cluster that was set to hold only a few transactions may still give `overload` at any time. Whether locks thrash is still the daemon's word.

## Tests
The planted bugs `two-strangers-fail-all` and `convoy-is-turned-away`. The judge found [a peer that was given up early](talking-peer-given-up-early.md).

## An independent check
By reading, the old rule for `failure` still applies beside the new one. A mishandled token excuses any `failure` of its own transaction. The judge raised no false alarm in 33,000 fresh seeds.

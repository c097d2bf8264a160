---
state: fixed
---
# Two servers that denied their waits could keep a cycle standing at an honest server of the same user and host

New.
Found by the independent check of [another fix](many-liars-can-shield-a-cycle.md).

## How it showed
In a story, the members of a ring had also called two servers that invented waits for them. Those ran as the same user as one of the ring's honest servers, and on its host. The ring stood for over 3 s.

## The cause
Once [two servers of a user were doubted on a host](many-liars-can-shield-a-cycle.md), all its servers there were left out of the look at lasting waits. Many sites run all their servers as one user.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

That doubt only costs a place in an earlier look. The look at lasting waits again leaves out only the servers that are doubted themselves.

## What it costs
While two servers of one user are doubted on a host, a sweep builds its graph once more. The peers' protocol has changed.

## Tests
`nor_do_two_that_have_the_user_and_the_host_of_an_honest_server`.

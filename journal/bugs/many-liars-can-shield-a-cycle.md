---
state: fixed
id: S5
---
# Many servers of one user could keep a cycle of their callers standing

S5.
Found while S5, which an independent review had reported, was being fixed and checked.

## How it showed
If the members of a cycle had all called a dozen hostile servers, which had invented waits for them half a second beforehand, the cycle ended late or as `timeout`.

## The cause
A sweep accuses a victim of one cycle in each [look](a-called-server-can-shield-a-cycle.md), and so may expose only one liar. Each was left out for 3 s, and they took turns.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

The daemon tells the detector whose server each is, and a host shows a sweep the users of its doubted servers. Once a user has two of those on a host, a look without its servers there comes before the look at lasting waits.
If it has two anywhere in the sweep, one more comes first, without any server of that user. That is a look of its own because one number need not be the same person on two hosts.

Leaving such users out in every other sweep was tried first. Slow liars then kept accusations pending from one such sweep to the next, which held up the true one.
The looks only choose what is accused. Confirmation is as it was, so no victim can be false.

[Liars of many users](liars-of-many-users-can-shield-a-cycle.md) can still do it.

## What it costs
Where the servers of a sweep have several users, and two of one user are doubted, it builds its graph once more. The peers' protocol has changed.

## Tests
`nor_do_many_that_take_turns`, and `nor_do_those_of_one_user_beside_the_honest_servers_or_on_many_hosts`, in which they also deny late or never answer.
The three first reproducers still pass. No test has real processes of two users, so none shows that the daemon passes the user on.

## An independent check
Two liars were given the user and the host of an honest server. That [kept the cycle standing](doubted-user-hid-its-honest-servers.md), which is fixed. The daemon's part was only read.

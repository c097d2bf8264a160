---
state: fixed
---
# A host whose clock was behind starved the owners of all other hosts at a busy key

New.

Found by an independent tester of the transaction manager, on real processes.

## How it showed
Four owners on a host whose calendar was a minute behind updated one key in a loop. An owner on another host never got it: each try ended as `timeout`, and `transact` gave up after 30 s. Nothing was lost.

## The cause
An age is a time on the birth host's clock, and servers order their waiters by it. So every newcomer from that host looked a minute older than the waiter, and passed it.

## The fix
Each host learns how far the clock of each birth host leads its own, from the youngest first tries that come from there. If that is over a second either way, it shows its servers the age on its own clock.
That covers both SDKs and any other server, and changes no message. The other owner now has its fifth of the commits, and waits 0.3 s at most.

## What it costs
A clock counts as behind only after 16 first tries, and one that stands still while its daemon runs is corrected within a minute of steady work. Until then its transactions still pass the others.
If all the first tries from some host are over a second old when they come, for a minute or from the start, they lose that head start in this host's queues.
The detector still compares the ages as they were given, since all hosts must agree on them. So a wrong clock can still sway which member of a cycle is the victim.

## Tests
`a_host_whose_clock_is_wrong_neither_passes_the_others_in_a_queue_nor_is_passed` and `old_work_of_a_host_whose_clock_is_right_keeps_its_age`.

## An independent check
On real processes, the busy host's clock was behind by 1 s, 2 s, a minute and an hour. Then the lone owner's was a minute ahead, and the server's a minute off either way. Every transaction committed, and none took 2 s.
By reading, a pause of the receiving daemon cannot pass for a lead, since it looks at its clock after it has read its links. A clock that stands still was not tried.

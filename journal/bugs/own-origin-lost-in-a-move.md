---
state: fixed
---
# After a move, a daemon that restarted took its own earlier run for another copy

New.
Found by the simulator.

## How it showed
In seed 2199023256969 a group moved a guardian. Later its ward's daemon was killed, and another guardian's machine was paused. The ward waited at the gate for that one, so three well replicas of four decided nothing.

## The cause
A replica that entered an epoch kept the [origins](unheard-resumption-steps-over-a-copy.md) of the other members, and dropped its own. When it next resumed, the others named an origin that it did not know.
So it started over as a replacement, which must hear everybody.

## The fix
It keeps its own origin too.

## Tests
`after_a_move_a_daemon_may_restart_beside_a_dead_guardian`. The seed passes.

## An independent check
On real processes. After each of 18 moves one guardian was paused, and the daemon of the ward, the newcomer or another member was killed once or three times. The ward committed within two seconds each time.
No build with the bug was at hand, so nothing shows that these runs would have met it.

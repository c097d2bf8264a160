---
state: fixed
---
# A cycle through a server that took 0.8 s to answer was never broken

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In memory, no ring was broken within 3 s if its servers answered each `Check` after 800 ms or more, although they answered them all. A store that is far behind with its calls is as slow as that.

## The cause
Among quick hosts a confirmation was abandoned after 775 ms. Every answer came to one that was gone, so the cycle was left to a deadline.

## The fix
A confirmation that has heard from all the roots lingers for 2 s more, and meanwhile holds up no other. If the servers then say yes, it asks the roots once more, so that a cycle which has lost a member loses no second one.
The argument for safety is the same, since it never rested on time.

A server's first slow answer only shows that it is slow, so at 1 s or more its cycle [could still take over 3 s](slow-servers-delay-their-cycle.md). A server that takes nearly 3 s is in effect paused.

## Tests
`a_cycle_is_broken_although_its_servers_answer_after_the_last_repeat` and `a_late_answer_makes_no_victim_of_a_cycle_that_has_been_broken_meanwhile`.

## An independent check
In memory, 100 rings with answers after 0.3 to 2.6 s each lost one member only, and 60 rings of which one reported wait was denied, at once or late, lost none to the detector. Each test fails without its half of the fix. The rings that took over 3 s are now an open bug.

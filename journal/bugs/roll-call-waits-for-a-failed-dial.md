---
state: fixed
---
# After a power loss, hosts can open over 5 s late, since they ask a dead host's guardians only once a dial has failed

Found by the simulator, with seeds 2199793258157 and 37384275345065.

## How it showed
All hosts lost power, one stayed down, and two came back with bad disks. One was still "comparing its log with what other hosts have seen of it" after 5 s. Nothing was lost.

## The cause
A roll call asks a host's guardians only once that host counts as down. But it sends no ping, so that takes a failed dial, and in this run none was reported. The host first led its group after 2.4 s, and then waited its whole 3 s.
A real daemon gives a dial up after `patience_ms`. It was not seen on real processes.

## The fix
A question also goes to the guardians once a host that started with this one should long have answered. That is `patience_ms` after the start, and a second more among six replicas, which wait for a dead member. In a wide fleet the relay pings the host, since it does not know how long the asker has waited.

To ping from every roll call was tried first. But a host behind a cut then counted as down, and calls to it failed for up to a second after the cut had ended. Two stories showed that.

## Tests
`the_guardians_of_a_dead_host_answer_for_it_although_no_dial_fails`.

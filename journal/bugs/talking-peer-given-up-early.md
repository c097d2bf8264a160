---
state: fixed
---
# While all answers were slow, a peer that kept talking was given up after a quarter of the patience

New.
Found by the simulator.

## How it showed
In a crowd, with round trips of 80 ms, transactions ended as `failure`, "host 4 cannot be reached", although nothing was wrong with that host or its link.
The simulator found it in seed 25322, once it charged for packets and held each `failure` against the transaction's own hosts.

## The cause
A peer's silence is counted in beats, which stretch from 25 to 100 ms when answers are slow. Any message that was no answer brought the next beat forward to
25 ms, so that a host which is back is pinged soon. That beat still counted in full. So a busy peer's second of patience was over after 261 ms, just when it needed all of it.

## The fix
Only a peer that is down already gets an early beat.

## What it costs
While all answers are slow, a peer that talks but does not hear is given up after the second that the guarantees name, and no sooner.

## Tests
`a_peer_that_talks_while_all_answers_are_slow_is_not_given_up_early`, and the seed.

## An independent check
By reading, no other message brings a beat forward for a peer that is up. One beat can still count for 75 ms more than it took, when answers have just become slow or a link has just come back. The test passes.

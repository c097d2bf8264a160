---
state: fixed
---
# A healthy peer was taken for down, because a ping that its link had lost was not repeated

New.
Found by the simulator.

## How it showed
In seed 5004371 of the simulator a call was aborted as a `failure`, over a second after the last trouble on its link. The two hosts had exchanged messages meanwhile.

## The cause
A ping had been lost with the link. When the peer spoke again the next was due, but the host was in a lull, which skipped it. Silence went on adding up from the lost ping, and the peer was down before another fell due.

## The fix
A lull does not hold back the ping that replaces a lost one. It still takes its turn at the budget.

## What it costs
At most one more ping for each link that is made anew, which is little beside its handshake.

## Tests
`a_ping_that_was_lost_with_its_link_is_repeated_even_in_a_lull`. The seed is among those that once failed.

## An independent check
By reading only: it adds at most one ping for each loss of a link, and cannot make a silent peer seem well. Nothing was found.

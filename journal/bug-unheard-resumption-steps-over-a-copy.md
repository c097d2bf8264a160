# An old copy that restarts twice can outrank its successor by chance

New. Open.

## How it showed
Two copies of a host run at once, and their incarnations differ only by a little in the random bits. If the older restarts twice before it hears anybody, it may take its disk for whole, and with an odd number of replicas lose commits of the other.

Only a story has shown it. The counts are equal only if both start within 2 ms, or have clocks behind the last incarnation. The bits are then near enough once in some thousands of times.

## The cause
The [check at the gate](bug-resumption-steps-over-a-copy.md) knows only the last step. It also misses the copy if the guardians that answer have restarted since they noted the new incarnation, since they keep the one before only in memory.

## The fix
The check was built for one step. To compare with the last incarnation that passed the gate would take every run that died at the gate for a rival, so a loop of crashes beside a dead host would stall the group.
Left to try: an incarnation whose resumptions have bits of their own, below all the random ones. That needs a wider number in the log and in every message.

## Tests
`nor_does_it_if_an_earlier_run_took_that_step_unheard` is expected to fail.

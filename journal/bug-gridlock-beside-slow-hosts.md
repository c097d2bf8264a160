# In a gridlock beside hosts that are 400 ms slower than the rest, a cycle can stand for 3 s

New. Open.

## How it showed
Among some 27,000 waits on eight hosts, two of which answer 400 ms later than the others, a cycle may not be broken within 3 s. It is broken in the end, as a deadlock.

The test of this case ran one seed, which passes. The second seed does not.

## The cause
It was not traced. A sweep and a confirmation take several round trips each, and [earlier measurements](sweeps.md#amid-faults) of this case already reached 2.3 to 3.0 s.

## The fix
None was tried. The place to start is how many sweeps the late cycle outlived, and whether its accusations were refuted.

## Tests
`nor_beside_slow_hosts_whatever_the_seed` is expected to fail. `nor_amid_faults` keeps its first seed of this case, and runs three of each other fault.
`nor_when_messages_are_both_lost_and_slow` runs six seeds in place of one.

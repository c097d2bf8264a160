---
state: fixed
---
# The simulator took the outcomes that a host must remember for garbage

Found by the simulator, with seed 2199953320873.

## How it showed
After 110 simulated seconds, a host with nine replicas kept 67,584 bytes at rest, where the judge `Rest` allowed 63,464.

## The cause
The judge was wrong. It allows three times what is live, and 16 segments. But it did not count the ledgers' lists of commits, which must be kept for 24 hours. They took 5.4 kB of the 14.5 kB of those ledgers.
The first guess was the long numbers in the news again, and a shorter encoding was nearly built. Measured, those took 0.5 kB.

## The fix
The judge allows the true size of those lists twice, and not three times, since a log at rest holds its last two saves. Quotas are as they were.

## Tests
None but the seed, which is among those that once failed. It takes another course by now, but its 4,120 bytes of excess are within that allowance.

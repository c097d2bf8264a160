---
state: fixed
---
# The simulator said that a nearly full disk keeps too much

Found by the simulator, with seed 1099511628681.

## How it showed
At rest, a host on a disk with a quota kept 35 segments, a few more than the judge allows for what is live.

## The cause
The judge was wrong. It allows three times what is live, and 16 segments. The host had 23 kB live, in 22 segments, and 13 spare files that held its [reserve](reserve-ran-out.md).
But the judge counted two bytes for each number in a ledger's news. Since terms [begin their numbers at random](restore-in-place-repeats-transaction-ids.md), those take up to six.
That shows only where the reserve is held in files, as after a shortage. The log is right to keep them, since others could take that room.

## The fix
On a disk with a quota the judge counts the numbers' true lengths. The quotas, and the limit for all other disks, are as they were. That allowance now covers [only spare files](idle-log-keeps-the-spares-of-a-shortage.md).

## Tests
The seed passes. `a_log_gives_back_the_spares_of_a_shortage_once_it_has_room_and_goes_on` shows that those files do not stay for ever. It needed no fix.
Seed 2077 failed with the same words at d64862be, with 1.2 MB that were still being cleaned. That was not traced, but [its twin's failure](released-files-go-one-at-a-time.md) later was.

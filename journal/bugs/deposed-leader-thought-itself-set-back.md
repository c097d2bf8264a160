---
state: fixed
---
# A deposed leader took itself for a machine that had been set back

New.
Found by the simulator.

## How it showed
At seed 223 a healthy host stopped, and gave up all its replicas as a lost disk does. Nothing had been set back.

## The cause
As a guardian it had led a term, and written one entry that was never committed. The next leader replaced that with an entry of an earlier term, and had yet to send one of its own.
Another replica still ended in the dropped entry. That was ahead of this log, in a term that this run had written, which [is the sign of a revert](set-back-machine-overwrites-commits.md).

## The fix
Being ahead counts only while this log still ends in that term. A machine that is set back keeps the term's first entry, unless a later leader has deposed it.

## Tests
That seed is in `the_seeds_that_once_failed_pass`, and fails without the fix. No story pins the race, so the seed may lose it when the protocol changes.

## An independent check
By reading, the only case that is no longer caught is a run that has been deposed, and writes no more in that term.

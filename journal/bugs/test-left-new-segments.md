---
state: fixed
---
# The test of putting kept files back failed now and then

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
`logs_that_all_look_damaged_at_once_are_kept_and_can_be_put_back` failed in a run of all tests, and then in 4 of 14 runs side by side. The hosts called their logs damaged a second time.

## The cause
The test renamed the kept files over those of the new log, but did not first delete the new ones, as [the documented cure](../../docs/recovery.md#a-damaged-log) says to. A log now makes a third file soon after it starts.
Where the old log had been killed before that, a file of the new one was left among its own, and the mixture was rightly refused.

## The fix
The test follows the documented cure. What it demands is unchanged.

## Tests
It then passed 42 of 42 runs side by side.

## An independent check
By reading only: the test was wrong, and the new one is as strict. The documents told the operator to delete the new files before this test failed. Only files that end in `.segment` are deleted, so the balance
can still come only from the kept files, and the faults and assertions are the same. The 42 runs were not repeated.

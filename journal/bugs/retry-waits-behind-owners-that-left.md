---
state: fixed
---
# A retry waited for many seconds at a free lock, behind owners that had given up

Found by an independent check of [lines that give way](../giving-way.md). No release had it.

## How it showed
While a key was held, 8,000 tries were turned away and their owners gave up. Then one more owner came with `transact`, and the holder committed.
That owner waited for 14.0 and 14.9 s in two runs, although nobody used the key. With 0.4.0 it waited for 1.5 s, and with nobody ahead not at all.

## The cause
Nobody tells a line that an owner has given up. The line invites it all the same, and expects it for 100 ms, so it gets past at most about 600 such owners a second.
That did little harm while each retry asked again after 2.5 s. But now the line told every retry to wait on.

## The fix
A line tells nobody to wait on if fewer than half of those that it has invited in the last 2 s have come. Its retries then ask again by themselves, as they do in 0.4.0, and one that finds the lock free takes it.

## Tests
`a_line_keeps_nobody_waiting_behind_owners_that_have_given_up`. On real processes the owner now waits for 2.4 s.

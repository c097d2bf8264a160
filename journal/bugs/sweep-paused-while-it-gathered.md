---
state: fixed
---
# A sweep that was paused while it gathered aborted transactions as overload for waits that might be long gone

New.

Found by its fixer, by reading.

## How it showed
In memory, a sweep had the waits of one host, a ring of 70,000, and then stood still for 10 s. It went on, and turned 4,464 transactions away on their word.
Another put two hosts on rations after such a pause, because the counts from before it had taken up its room.

## The cause
[Only a pause between two turns of its choosing](paused-sweep-turned-stale-waiters-away.md) was noticed.

## The fix
A sweep notes the time between its turns from its beginning. After a gap of a second it only accuses, and leaves the hosts for which it has no room to the next sweep.

## What it costs
Waits beyond the limits are turned away one sweep later. A pause between a sweep's last look at the clock and the sending of its letter still goes unnoticed.

## Tests
`a_sweep_that_was_paused_while_it_gathered_turns_nobody_away` and `nor_does_it_put_a_host_on_rations`.

## An independent check
The change was only read, and nothing was found. No knot of this size was made on real processes.

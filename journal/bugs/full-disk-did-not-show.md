---
state: fixed
---
# A full disk did not show if the cleaner's reserve was more than the spares hold

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a story with sixteen groups and short segments, the disk refused room 43 times and a force waited for it, but the log never said that it was short of space. Such a host would neither report its full disk nor refuse work for it.

## The cause
The log took itself for short only while it lacked spares, and their number has a bound. A log that was cramped with all its spares asked for more, was refused, and forgot that in the same turn.

## The fix
A refusal is not forgotten in that way while the log is cramped.

## Tests
`the_cleaner_does_not_keep_a_disk_full_that_has_room_again` waited for ever for the disk to show as full. It now also fails if ten refusals go unnoticed.

## An independent check
By reading, and nothing was run. No data is at stake, and the mark still goes once the log is no longer cramped.
A file that is labelled anew clears the mark without asking whether the log is cramped. So it may lapse until the next refusal, which comes within 200 ms.

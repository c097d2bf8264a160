---
state: fixed
---
# The last resort never ended if the ward was among the lost hosts

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A ward and two of its guardians were gone. `fleet refound` founded the log anew on the fourth, said for a minute that the new members were copying it, and failed. They stayed at their gates.

## The cause
A ward keeps its seat. The newcomers had no proof of their disks, so they had to hear every member.

## The fix
While the command waits, it vouches for the disks of that group in the epoch that it has just begun, and for nothing else. If it is interrupted before that, `fleet vouch --no-disk-was-restored` still ends the wait.

## What it costs
One more kind of order.

## Tests
`what_the_last_resort_has_lost_is_kept_through_restarts_until_it_is_discarded`.

## An independent check
By reading only: the word reaches only replicas in the new epoch, and covers none that is being rebuilt.

---
state: fixed
---
# A cycle whose servers took a second or more to answer could stand for over 3 s

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In memory, the worst of ten rings of four stood for 3.2 s if its servers answered each `Check` after 1 s, and for 3.9 s with 1.4 s.

## The cause
Until its first answer, a slow server looks like [a paused one](paused-bystander.md), and its waits were hidden. So the cycle waited for that answer, a sweep, and a second answer.

## The fix
A sweep is now shown those waits too, marked as overdue, and takes a last look with them for the cycles that its other victims leave. Such an accusation holds up no other, so a paused server still keeps no cycle of others standing.

A cycle now needs a sweep and one answer from each server, so they may take 2.3 s. That answer cannot be saved, since nothing else shows that the cycle is real.

## What it costs
A paused server that has a part in a cycle is sent that cycle's checks, about six a second for each victim, until it has no room for them.

## Tests
`a_cycle_is_broken_in_time_although_its_servers_take_over_a_second_to_answer`, and `a_cycle_needs_only_one_answer_from_each_of_its_servers` for up to 2.3 s.

## An independent check
By reading only: an accusation of the last look is confirmed like any other, and its surplus is not turned away. Nothing was found.

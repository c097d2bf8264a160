---
state: fixed
---
# `fleet remove` stalled a log if a guardian died while it waited

Found by an independent check.

## How it showed
The host was shut out all the same, and its log had no majority.

## The cause
The checks ran only before the waits.

## The fix
They run again with the last decree.

## What it costs
Nothing.

## Tests
`a_removal_stops_if_a_guardian_dies_while_it_waits`.

---
state: fixed
---
# A list of callers under a service's name was ignored beside one under its server's

Found by an independent check, on real processes.

## How it showed
`reload` reported success, and a user whom the new list left out went on writing.

## The cause
The first list that was found counted.

## The fix
`reload` and `service add` refuse two lists that differ. A daemon that starts with them closes the server, and says why.

## What it costs
An upgrade step for a config that has both.

## Tests
`two_lists_for_one_service_are_refused_and_close_it_at_a_start`.

---
state: fixed
---
# `reload` succeeded before a service's new list was logged, so a failover could bring the old one back

Named by the author of the lists' digests, and shown by an independent check on real processes.

## How it showed
The serving host's guardians were down, and `reload` succeeded with a narrower list. Then that host died and the guardians came back. A standby with the old list took over, and answered the user who had lost the right. With all hosts up, the gap lasted for one force.

## The cause
The daemon answered as soon as the list was in force.

## The fix
The answer waits until the copy with the list's digest is forced. If that takes over 5 s, or the service has moved meanwhile, `reload` fails, and says that the list is in force only here.

## What it costs
A reload that changes a named service's list takes one force longer.

## Tests
`a_reload_succeeds_only_once_a_services_list_is_logged`.

---
state: fixed
---
# A host whose calendar began again in 1970 refused every peer

New.
Found by an independent tester of the core, on real processes.

## How it showed
After a start with its clock in 1970, as with a dead battery, a host said that no certificate was valid yet, and never opened.

## The cause
Certificates were meant to be valid from long ago, and that was the library's default of 1975.

## The fix
They are valid from the first second of 1970. A fleet that an earlier build has made gets such certificates with `fleet rotate --authority`.

## What it costs
Nothing.

## Tests
`a_clock_that_has_started_again_in_1970_takes_a_peers_certificate`, which fails without the fix.

## An independent check
On real processes. A host that started two seconds into 1970 committed with its peers, also with an added one, and took a new authority. So did a whole fleet that started then, and it had all its data once the clocks were right.
A fleet of the build before did the same after `rotate --authority`. An operator whose own clock is in 1970 is refused, with "CertificateExpired", and changes nothing.

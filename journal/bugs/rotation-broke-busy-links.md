---
state: fixed
---
# `fleet rotate` broke links that carried large calls

New.
Found by an independent tester of the operator's tools, on real processes.

## How it showed
Four owners made calls of 1 MB while certificates were rotated twenty times. Two to five links ended, and 8 to 15 transactions aborted as `failure` with no fault.

## The cause
The command voided the old certificates as soon as each host had taken its new one. But a host's proof of that waits behind the calls on each link, so a peer heard first that the certificate it knew was void.

## The fix
The command asks each host which of its links have yet to show the new certificate, and waits until none has. After 5 s it goes on all the same, since a thief of the old key could otherwise keep it good.
To send the proof ahead of the calls would only narrow the race.

## What it costs
One more question to each host, and an old key stays good for up to 5 s longer if a link is cut or that far behind. Such a link still breaks. The operator's orders gain an action, which an earlier daemon ignores.

## Tests
`rotation_breaks_no_link_that_is_flooded`, which failed in four runs of four without the wait. The tester's case now breaks no link.

## An independent check
On real processes the first case broke no link in twenty rotations. With a link cut and a host killed meanwhile, a rotation of the authority still ended well within 3 s, also with timeouts of 1 and 2 s, and every host committed afterwards.

---
state: fixed
---
# While a host is down and not replaced, an old authority's key stays good on daemons of 0.2.0, and after a rotation that 0.2.0 began

Found by reading our own design.

## What is checked
A new authority's decree now names every host's certificate, so any operator can finish an interrupted rotation and [spare the silent hosts](stolen-authority-stays-trusted.md). A host that was added, replaced or renewed under the new authority needs no sparing. So `fleet replace` and another `rotate` always end the old key at once, whatever release runs. While that key is good, `rotate` and `fleet show` say so, and exit with 1.

## What is fixed
The key also stayed good on new daemons until the upgrade was finalized, since 0.2.0 would read a retirement without its spared certificates. The decree now names its generation in a field that 0.2.0 skips. So every new daemon refuses the key at once, and an old one locks nobody out. That costs nothing.

## Why 0.3.0 could not fix the rest
Take a peer that returns with a certificate of the old authority. In one history it is the host that was down, and in the other a thief has made that certificate. A daemon of 0.2.0 checks only the signature, so it takes both or neither. After a rotation by 0.2.0, nobody has noted the true certificate, so no release can tell them apart.

## What was tried
Refusing both [locked sound hosts out](rotate-locks-out-a-host-that-is-down.md). That choice is now the operator's, by `replace`.

## The fix
Both histories need release 0.2.0, and no daemon links with that any more. A rotation that it began and left unfinished ends at
`fleet upgrade --finalize`. Every host must answer that command, so it sees each true certificate, spares those, and retires the older authorities.

## Tests
`finalizing_an_upgrade_ends_the_key_that_an_earlier_release_has_left_good` fails without the fix. It replaces an expected failure that asked a rotation to
guess a silent host's certificate. `the_old_key_makes_no_good_certificate_before_an_upgrade_is_finalized`, `any_operator_ends_the_old_key_after_an_interrupted_rotation_while_a_host_is_down` and `replacing_a_silent_host_lets_any_operator_end_the_old_key` pass.

# Until an upgrade from 0.2.0 is finalized, or after a rotation that 0.2.0 began, an old authority's key stays good while a host is down and not replaced

Found by reading our own design. Open.

## What is checked
A new authority's decree now names every host's certificate, so any operator can finish an interrupted rotation and [spare the silent hosts](stolen-authority-stays-trusted.md). A host that was added, replaced or renewed under the new authority needs no sparing. So `fleet replace` and another `rotate` always end the old key at once, whatever release runs. While that key is good, `rotate` and `fleet show` say so, and exit with 1.

## Why no fix exists
Take a peer that returns with a certificate of the old authority. In one history it is the host that was down, and in the other a thief has made that certificate. A daemon of 0.2.0 checks only the signature, so it takes both or neither, and any host may go back to that release until the upgrade is finalized. After a rotation by 0.2.0, nobody has noted the true certificate, so no release can tell them apart.

## What was tried
Refusing both [locked sound hosts out](rotate-locks-out-a-host-that-is-down.md). That choice is now the operator's, by `replace`.

## Tests
`a_rotation_ends_the_old_key_whatever_it_knows_of_a_silent_host` is expected to fail. `any_operator_ends_the_old_key_after_an_interrupted_rotation_while_a_host_is_down` and `replacing_a_silent_host_lets_any_operator_end_the_old_key` pass.

A second reader has named [a fix that is left to try](../changed-tests.md#more-arguments-that-no-fix-is-possible).

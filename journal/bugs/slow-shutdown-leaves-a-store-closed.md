# If busy hosts get SIGTERM more than a second apart, a store may stay closed until another group is back

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
Two guardians of a birth host stop, and its owner then asks to commit. The other hosts stop later. A store at which that transaction has read and written stays closed at its next start, until the birth host's group runs.

## The cause
A stopping guardian [waits only a second for its ward](three-needless-waits.md). The ward then decides nothing, so the store stops in doubt, with read locks that it cannot take again.

## The fix
None was tried. A ward that is about to lose its majority could end its transactions first, and begin no more. Until then, stop the owners first.

## Tests
`a_store_opens_without_its_birth_group_after_hosts_have_stopped_seconds_apart` is expected to fail.

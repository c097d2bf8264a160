# A plain read after `get_for_update` turns the store's check off, so parallel calls both append on an outdated value and commit

Found by an independent check. Open.

**Kind:** wrong answer. It comes with the fix that stopped vetoing an `add` after a plain read.

**Promise:** if one call changes a key between another's read and write of that key, the transaction is vetoed. For `add` and `append`, a `get_for_update` counts as that read.

**Steps:** two parallel calls of one transaction each check with `get_for_update` that seat 7A is not on a list, ask for the list's `size`, wait, and `append` the seat. Both answer "sold", the transaction commits, and the list is `7A7A`.

**Repeated:** 3 of 3 runs. **Control:** without the `size`, the transaction is vetoed.

**Cause:** `Overlaps::note_read` (`crates/sdk/src/store/machine/overlaps.rs`) replaces the call's entry for the key, so a later shared read clears `is_for_update`. It should keep a flag that is set.

---
state: fixed
---
# One rotten bit could leave a returning guardian's disk full for ever

New.
Found by the independent check of [another fix](cleaner-erased-unmended-damage.md).

## How it showed
In a test, a guardian came back to a ward that had written all of its data anew. Its disk had room for one version. With one rotten bit in a record that nobody needed any more, it never caught up.

## The cause
The cleaner [stops at a hole](cleaner-erased-unmended-damage.md) while records are lacking, and that included those which this disk had never held.

## The fix
Only records that the ledger named when the daemon started held the cleaner back from then on. That left some cases, and [a simpler rule](fetch-past-a-hole-fills-the-disk.md) has replaced it.

## Tests
`a_hole_among_records_that_were_dropped_does_not_keep_a_guardian_from_catching_up`, and `a_guardian_wins_back_old_records_while_it_fetches_the_new_ones` for a sound disk.

## An independent check
The rule could not survive a restart, and has been replaced. Both tests pass unchanged with the new one.

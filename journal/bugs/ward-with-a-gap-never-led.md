---
state: fixed
---
# A host that was rebuilding its log could stay closed for ever

New. Fixed before any release.
Found by an independent reading of the change that lets guardians answer fences while their ward copies records.

## How it showed
A host lost its disk, and took the ledger of one guardian. In three stories it then stayed at "fetching its servers' records", although a quorum was up:

- The other guardians had dropped the records, because a later entry moved the server's tail. The ward had that entry, but did not know that it was committed.
- The other guardians had the last record, but did not know that it was committed, and so did not serve it.
- The ward had no room for records that such a tail would have dropped.

In the first two, the guardian that had given the ledger died before it sent any record.

## The cause
Only a leader's commit settles these cases. A guardian asks for a leader when a fetch is refused. A ward never needed to, since it always campaigned. The change made it wait for its records first, so each waited for the other.

## The fix
The ward campaigns after all, once it has asked every guardian in vain or is short of space. One refusal is not enough, since that guardian may only lag, and a ward that leads answers no fence until it has its records.

## Tests
`a_ward_stops_asking_for_records_that_an_entry_of_its_own_has_dropped`, `a_ward_gets_a_record_that_its_guardians_do_not_know_is_committed` and `a_ward_needs_no_room_for_records_that_an_entry_of_its_own_has_dropped`.

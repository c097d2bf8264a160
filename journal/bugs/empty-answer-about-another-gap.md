---
state: fixed
---
# A replica filled a gap from spares that nobody had said they lacked

New.
Found by the independent check of [another fix](one-lost-record-stopped-all-fetching.md).

## How it showed
A replica asked for one server's records, and a tail closed that gap before the answer came. The answer was empty, and the replica took it for word that the next server's records were lacking too. It filled that gap from its spares,
although the holder had the records. After a fork a spare may be a record that was never committed.

## The cause
An empty answer names no record, and the request's id changed only when the replica itself [turned to another server](one-lost-record-stopped-all-fetching.md).

## The fix
The id changes, and those who lack the record are counted anew, whenever the first gap begins with another record, for whatever reason.

## Tests
`an_empty_answer_about_one_gap_is_no_reason_to_fill_another_from_spares`. It shows that the spares are taken, and stages no fork.

## An independent check
By reading, no answer about one gap counts for another. But an empty answer from a holder that was still reading its log [counted too](spares-taken-during-a-readback.md), which a test showed and is fixed.

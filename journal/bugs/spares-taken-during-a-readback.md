---
state: fixed
---
# A replica filled a gap from spares although the holder only had yet to find the record

New.
Found by the independent check of [another fix](empty-answer-about-another-gap.md).

## How it showed
In a test, a replica asked a guardian that had just restarted, and took its empty answer for word that it lacked the record. It filled the gap from its spares. After a fork a spare may be a record that was never committed.

## The cause
A holder answered in the same way whether it lacked a record, had not read it back yet, or had it in an entry that it did not know to be committed, or as a spare.

## The fix
The answer now says if the holder is still reading, and gives the checksum of any record of that name that it has. Only a holder that has none, or the same, counts as lacking another.

## What it costs
`Fetched` has two more fields.

## Tests
`a_holder_that_is_still_reading_its_log_is_no_reason_to_fill_a_gap_from_spares`.

## An independent check
A story now puts another checksum into the answers, and no spare is taken: `nor_is_the_answer_of_a_holder_that_has_another_record_of_that_name`.

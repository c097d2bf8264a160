---
state: fixed
---
# One record that nobody had kept a replica from fetching those of all later servers

New.
Found by the independent check of [another fix](last-resort-chose-an-incomplete-replica.md).

## How it showed
Two survivors of a group were both still fetching when the other disks were lost. `fleet refound` told the operator to wait while they fetched from each other, but they never did. Whichever was then chosen gave up servers whose records the other had in full.

## The cause
A replica asked only for its first gap, in the order of the servers' names. The last resort also used spare records only as far as the first gap that they did not fill.

## The fix
After it has asked every member twice in vain, a replica turns to the next server, and so round again. Late records for an earlier server are still taken. The last resort tries the spares of every server.

## Tests
`a_gap_that_nobody_can_fill_keeps_no_other_servers_records_from_being_fetched`. The spares of later servers have no test.

## An independent check
By reading, turning keeps each server's gaps together and in order, and late records cannot fill the wrong gap. A test found an older fault beside it: [an empty answer was counted for whichever gap was first](empty-answer-about-another-gap.md).

---
state: fixed
---
# A rescue failed if the last force had reached only the mirror

Found by one failure of `a_rescue_keeps_a_service_and_its_standbys`.

A kill can come between the two writes of a force. Recovery then mends the segment from its mirror. But `rescue` dropped all writes to the old disks, read the record from the unmended file, and stopped with "bad checksum". Nothing was lost.
It now keeps those writes in memory. The test is `records_that_only_the_mirror_has_are_rescued`.

---
state: fixed
---
# If most hosts of a group set damaged logs aside at once, the group waits until files are mended by hand

Found by an independent check of the manual, and then played in a test.

## How it showed
One bit is flipped in the label of every file on three hosts of four. No record is damaged, but the group stays closed.

## The cause
A host that has set its log aside counts as one with an empty disk. Nothing reads the kept files again.

## The fix
A start that has met damage now corrects each label in which one byte is wrong, by its checksums. So such a log is not set aside at all.

A log is still set aside if most of its files are gone, or all its labels are beyond that. Its salt and its end are then lost, so it cannot show that it has all that it acknowledged. That is a lost disk, and three of those among four need the last resort: the fourth replica looks the same whether or not the others had a later commit.

## What it costs
Up to 22,440 checksums for each damaged label, at a start.

## Tests
`a_group_opens_with_every_record_although_all_labels_of_most_hosts_have_rotted`.

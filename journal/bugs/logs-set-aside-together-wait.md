# If most hosts of a group set damaged logs aside at once, the group waits until files are mended by hand

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
One bit is flipped in the label of every file on three hosts of four. No record is damaged, but the group stays closed.

## The cause
A host that has set its log aside counts as one with an empty disk. Nothing reads the kept files again.

## The fix
None was tried. The kept files could be searched for frames, which the sound replica's log could check.

## Tests
`a_group_opens_although_three_hosts_have_set_their_logs_aside` is expected to fail. With one such host the group opens.

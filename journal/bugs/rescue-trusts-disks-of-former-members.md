# `rescue` calls a log whole if all its disks are from before their group changed members

Found by an independent reading. Open.

## The cause
Such disks hold the same bytes as after a power loss, and none has heard of the later members. The command says "unless a disk is older than its host's last run".

## What was tried
Nothing was built. Only a directory with the later map or roster could tell, and the command uses that if it is given one.

## Tests
`a_rescue_doubts_the_disks_of_hosts_that_have_since_lost_their_seats` is expected to fail.

# After guardians have moved, restored disks can lose a commit although no group has more than two of them

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
Three hosts of eight are cut off while guardians move, and a transaction commits. Two present members and a former one are restored from before the moves, and reach only those three hosts.
The log opens with its former members, and serves without the commit.

## The cause
A start asks a majority of the fleet for later members. All of that majority may have missed the move or forgotten it. The former group has three old disks, although the present one has two.

## The fix
None was tried. Asking more hosts would bear more old disks, and make more restarts wait.

## Tests
`two_old_disks_in_each_group_lose_nothing_while_some_hosts_have_missed_a_move` is expected to fail.

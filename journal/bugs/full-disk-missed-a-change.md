---
state: fixed
---
# A host that could not store a change to the map never took it

New.

Found by an independent tester of the operator's commands, on real processes.

## How it showed
A host's file system was full for a moment while another host was rotated or replaced. With room again, it stayed out of all its groups until somebody ran a `fleet` command or a link was made anew.

## The cause
Peers offer a change once, and then only on a new link. The host logged the failed write and dropped the change. Meanwhile it ignored the replicas of all hosts that had it.

## The fix
After an error of its files, it asks the peers that offered the change again each second.

## What it costs
A question, an answer and a warning each second for each of those peers, while the write fails.

## Tests
`a_host_that_could_not_store_a_change_takes_it_by_itself_once_it_can`.

## An independent check
On real processes, a host was full during a replacement, a removal, the rotation of another host and that of all. It was full for 3 to 30 s afterwards, and each time committed within a second of having room.

---
state: bound
---
# Hosts that are restored from old copies serve without some commits, if no host in reach has seen those

Found by an independent reading.

## How it showed
A whole copyset was put back to an earlier copy while the other hosts were down, and the operator vouched that no disk was restored. It served its old data.

## Why no fix exists
1. All hosts of a group lose power. They start again, and the other hosts are down.
2. Their disks are copied at that same moment. They start, and commit a transaction that no other host takes part in. They lose power, get the copies back, and start. The other hosts are down.

Every byte on every disk in reach, and every message, is the same in both. So is the operator's directory, since no command ran in between. The group must serve in the first, so it serves in the second. Nor would it help to wait for the other hosts, whose disks are the same too.

## What is checked
Wherever the histories differ. A machine that has not rebooted has its marker, and a replica that was not restored has its log. A host that took part has a watermark, which is compared whatever the operator has said. [No transaction uses both hosts](copies-of-different-times-serve-halves.md) before that. [The manual](../../docs/recovery.md#restoring-a-whole-cluster) lists what watermarks miss.

## The bound
This takes more than two bad disks in one group. That harmless history has nothing in doubt, so a group could abort all new work in it and still keep the second promise. [A transaction in doubt](three-bad-disks-across-reboots.md#the-argument-with-a-transaction-in-doubt) closes that gap: let the second history restore all replicas.

## Tests
`a_whole_group_that_is_restored_serves_its_copies_if_no_other_host_has_seen_more` plays the bound. The other tests of its file show a loss that is noticed.

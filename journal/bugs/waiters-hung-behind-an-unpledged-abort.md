---
state: fixed
---
# On a host without a majority, calls waited until their deadlines for the locks of a transaction that had aborted

New.
Found by the independent check of [another fix](set-back-host-undoes-an-unread-offer.md).

## How it showed
A transaction was born on a host that then lost its majority, and aborted there, as a deadlock's victim may. A transaction of a healthy host had a call in hand at one of its servers, which had not set `prepares_when_asked`.
It heard nothing, and kept its own locks on all other hosts.

## The cause
[Such a server hears of an abort only once that is pledged](set-back-host-undoes-an-unread-offer.md), and here no group can. A host without a majority aborts what waits for its group, but a handler that waits for a lock did not count.

## The fix
A host that is not open aborts, as `failure`, every transaction with a call outstanding at a server that has yet to hear of an abort.

## What it costs
Some of those calls may not be waiting for that lock, and the majority might have returned in time for them. The first transaction's locks at that server still stay until it does.

## Tests
`nobody_waits_on_a_host_without_a_majority_for_the_locks_of_an_abort`.

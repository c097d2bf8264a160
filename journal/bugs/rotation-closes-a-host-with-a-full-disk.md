---
state: fixed
---
# A rotation closed every host whose disk was full

Found by an independent check.

## How it showed
Its peers dropped its messages, and no command named the disk.

## The cause
A host adopted a change only once it had stored it, and so lacked the seal.

## The fix
It adopts a change at once, and stores it on another thread, again and again if need be. It refuses the operator's orders until then, so no command counts it as having the change. A crash meanwhile leaves it like a host that was down.

We did not reserve room, since another program can take that as soon as it is freed, and it does nothing for a disk that hangs.

## What it costs
An answer to a change may come up to a quarter later than its write.

## Tests
`a_host_that_cannot_store_a_change_obeys_it_and_is_not_taken_for_dead`.

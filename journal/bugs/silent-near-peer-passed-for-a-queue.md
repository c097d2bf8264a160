---
state: fixed
---
# A host without guardians took a far peer for a full network once its near peer missed a ping

New.
Found by the independent check of [another fix](far-peer-passed-for-a-queue.md).

## How it showed
In a story with one replica, a host had called a near peer and then called only one that was 80 ms away, in a fleet of 64. The near peer was silent for 200 ms. With next to no load, the host had a slow start within a second.

## The cause
Such a host [times the first answer](far-peer-passed-for-a-queue.md) of two peers. When the near one missed a ping the far one took its place, but was still compared with the near one's usual time.

## The fix
The host remembers each peer's quickest answer, and takes off how much further that peer is than the nearest. It starts to remember a peer only while there is no sign of a full network, or a queue would pass for distance.

## Tests
`nor_does_it_when_the_near_peer_fails_to_answer`, in which that peer is silent for a moment or for good. Six hosts without guardians recovered from a full network on all of 100 seeds, before and after.

## An independent check
By reading, what is taken off can never exceed the answer's own time, and a peer that is not remembered has nothing taken off. Its tests were run again and pass. Nothing else was tried.

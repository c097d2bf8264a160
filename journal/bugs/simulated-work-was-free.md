---
state: fixed
---
# Judged runs of the simulator charged nothing for work or packets, and their disks had no limit

New.
Found by the independent reviews of `7223469`.

## How it showed
It hid failures. No seed could break a promise by overload, or fill a disk with its own log.

## The cause
Only `sim-load` had prices, and it judges nothing.

## The fix
In a [harassment](storms-were-never-timed.md), each input and each packet costs its daemon 5 to 200 µs, and all packets share one queue. In one of five, up to 96 owners
crowd in. No judge takes overload for an excuse. In half of them one disk may hold no more than the judge `Rest` allows it, and must get back to rest with that. Whether
that disk is full at the moment is its daemon's word.

The earlier seasons are still free, and the simulator still has no dials or handshakes.

A draft gave every disk such a quota. A crowd's undecided entries then filled them all, which stalls a group, as the fault model says. In one seed of 3,000 a host also
cleaned a full log of 55 tiny segments without end. [That is now fixed](full-disk-cleaned-in-vain.md); 5,000 seeds with a crowd and one quota have not shown it again.

## Tests
The planted bug `wasteful-calls`. The prices found [a peer that was given up early](talking-peer-given-up-early.md).

`Rest` now mends the applications' own transport halfway through its time. Until then an errand with two tokens could fail for 14 s by bad luck alone.

## An independent check
By reading, the mended transport leaves `Rest` its limit and repairs nothing that a lost token has left stuck, and `Reasons` still judges each failed try. It would miss only a system that cannot rest while tokens go on being lost, which the old judge could not tell from bad luck.
The endless cleaning was not reproduced: a full disk with hundreds of tiny undecided entries came to rest. By reading, such entries count as live without their frames, and a pass for want of room does not ask whether the last one won anything back.

---
state: fixed
---
# A deadlock between two scanners stands until a third scanner ends

New.

## How it showed
One transaction scans a range and takes 5 s. Two others scan it later, and then both write in it. With no fault and no other load, all four such cycles stood for over 3 s.
The same steps on a single key lose a victim in time. Two runs with random transfers had met late cycles through scans before, but on a machine so crowded that they could have been put down to that.

## The cause
A write needs its key's lock and the end of every scanner of that key, but it stands in one of those queues at a time. The detector heard only of that queue. So it saw both writers wait for the slow transaction, and not for each other.
The same cause hid the readers of the key from a writer behind a scanner, and later scanners from a writer behind a reader.

## The fix
Only the last option was built.

| option | verdict, by reasoning |
| --- | --- |
| join every scanner's queue at once | it still hides the key's readers, and joining the key's queue too would deadlock with a scanner that updates the key |
| one reserved lock for each contested key, held by all its scanners | the same gap, and new scanners must pass its queue, so they can starve the writer |
| **wait as before, and report the other blockers through `OwnWaits`** | no grant changes its order |

`further_waits.rs` works those blockers out from the ranges and the lock table. It does so after a change, at most every 2 ms, and always before it answers the detector. A store without scanners only notes each write that waits.

A scan is still reported only with the holders of the next locked key. Its caller takes one entry at a time and may stop, so an edge to a writer further on could make a false victim. That edge appears when the scan gets there, as with a series of reads.

## Tests
`crates/sdk/src/store/tests/further_waits.rs` reads the store's reports, and five of its seven tests fail without the fix. The other two guard against false edges. On real processes: `scripts/audit --only 'cycles_behind_*'`

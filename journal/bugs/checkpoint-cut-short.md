---
state: fixed
---
# A nearly full store whose checkpoint was cut short took no writes until its limit was raised

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
If a store that held more than about a quarter of `log_mib` was killed during a checkpoint, or a smaller one several times in a row, its writes aborted as `overload` until an operator raised the limit.
It still started and was read, and nothing was lost.

## The cause
The records of a checkpoint that was cut short stay in the log until a later one is complete, and that one needed room for a whole copy beside them. This was what remained of [a worse bug](store-at-log-limit.md).

## The fix
Both stores resume it. A checkpoint's first chunk names its base. If recovery finds a base that the tail has not reached, it notes the keys that no chunk and no committed redo has held since. A commit strikes its keys
off that list. The next checkpoint copies what is left of it, and moves the tail to the old base. So any number of crashes cost the room of one copy.
That list has since become [the last key that was copied](restart-needs-much-more-memory.md).

The daemon asked for no checkpoint with less than 1 MiB left, though a resumed one may need less. It now holds back only from a server that it has closed for going over the present limit.

## What it costs
One more entry in each checkpoint, which the Rust store of an earlier version takes for somebody else's record: a service cannot go back to that version. Older records are read as before, but a checkpoint that an
earlier version began is not resumed. A recovery that finds an unfinished checkpoint holds a second set of the keys for a while.
A server whose checkpoint does not fit is closed once after each start of its daemon.

## Tests
`a_checkpoint_takes_the_room_of_one_copy_however_often_it_is_cut_short`, `test_a_store_that_resumes_its_checkpoints_recovers_the_state` and `test_a_full_store_takes_writes_after_its_checkpoint_was_cut_short`.
The last was the expected failure. It stages the records of a checkpoint itself, and now does that with the store's own function, which adds the base. A second case leaves less than 1 MiB.

## An independent check
The Rust store's property test passed 3,000 further histories of 200 steps with five times the weight on crashes, in which unforced chunks and moves of the tail were also lost. By reading, both stores resume only where every key has a chunk or committed redo above the base. The changed Python test demands what the expected failure did, and rightly stages the records that a store now writes.

---
state: fixed
---
# An idle transaction could still hold a store at its log limit, if it wrote just after the others were aborted

New.
Found by the independent check of [another fix](store-at-log-limit.md).

## How it showed
Two large records were refused, and a small one that followed them still fitted. All three were written before the store heard that a checkpoint was wanted, so that would wait for the small one's transaction.
Nothing aborted it, and all large writes would have been refused until it ended.

## The cause
The daemon aborted the open writers [that a checkpoint may wait for](store-at-log-limit.md) only once for each checkpoint.

## The fix
It does so again at the next refusal, if any redo has been accepted meanwhile and the checkpoint has still not begun.

## What it costs
At the limit, small transactions may be aborted as overload more than once before the checkpoint begins.

## Tests
`a_small_writer_that_follows_the_refused_ones_cannot_hold_the_checkpoint_back`.

## An independent check
By reading, every record that a checkpoint can wait for re-arms the abort, and none is aborted once a chunk is written. Its test passed again.

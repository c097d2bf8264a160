---
state: fixed
---
# A store needs up to 2.7 times its running memory to restart, so one that only just fits may never start

Found by an independent check, on real processes.

## How it showed
With 100 MB in rows of 32 bytes, a store ran in 1.5 bytes for each byte stored. An ordinary restart peaked at 2.5, and one in mid-checkpoint at 4.1.

## The cause
Recovery kept three things that grow with the store: the entries that it gathers for sorting, of which it counted only the data; each deleted key; and, to resume a checkpoint, each key once more.

## The fix
- What is gathered counts with its overhead, and may take a quarter of the values.
- Deleted keys are packed, and are forgotten at the end of the checkpoint's chunks, which an empty record now marks.
- A checkpoint copies in the order of the keys, so it is resumed from the last one. Its first chunk says so, since release 0.2.0 kept no order.

## What it costs
One more record in each checkpoint. A store that has shrunk since its last checkpoint still passes through its former size when it replays.

## Tests
`a_restart_needs_at_most_half_as_much_again_as_the_running_store` counts the allocated bytes.

---
state: fixed
---
# Small updates of a large store make every daemon of its group several times as large as the store

Found by an independent check, on real processes.

## How it showed
A million updates of 14 bytes, in a store of 100 MB, took each guardian from 30 MB to 97 MB. No checkpoint came. By its rule, each daemon would have reached five times the store's size.

## The cause
Each live record took 68 bytes in each replica's index, and only the records' data counted towards a checkpoint.

## The fix
The index packs 64 records into a block, at about 10 bytes each. And each record since the last checkpoint counts 64 bytes towards the next. So the index stays under a sixth of the store's size.

## What it costs
A store of tiny records has more checkpoints. Each still writes less than the records that it frees take on disk.

## Tests
`a_small_record_takes_under_twelve_bytes` and `tiny_records_bring_on_a_checkpoint_by_their_number`.

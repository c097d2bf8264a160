---
state: fixed
id: H5
---
# A store that reached `log_mib` could never start again

H5.
Found by the independent reviews of `7223469`.

## How it showed
A store that held just over half of its limit was closed at every start, and the Rust one then exited. So was one that held an eighth, after a transaction had idled while others wrote.

## The cause
Redo could fill the whole limit. The daemon then asked for a checkpoint, and closed the connection for its first record. An undecided record holds the tail back, and nothing ended its transaction.

## The fix
- Redo may fill 14/32 of the limit, and small records 15/32. The live data is no more than that, so its checkpoint fits in the rest, and is asked for before redo runs out of room.
- Both stores say with each reply how much is live, and redo may then fill all but twice that. Without this, a store that was rewritten whole by each transaction was refused at an eighth of its limit.
- Redo that does not fit aborts its transaction as overload. The record keeps its number, empty and aborted, and the connection stays.
- If redo is refused while a checkpoint has yet to begin, the open transactions that have written there are aborted.
- A server that was closed for a checkpoint that did not fit is not asked for another, so it starts and is read. The Rust `serve` no longer takes being closed for a name that is taken, and Python logs it as a warning.

## What it costs
One optional field in `Reply`. A store can hold 14/32 of `log_mib`. Before, it could hold more until its next checkpoint ended it. One that is full writes a checkpoint after each refusal, one at a time.

The records of a checkpoint that a crash cut short stay in the log, so the stores [resume it](checkpoint-cut-short.md). A store whose checkpoint does not fit is read, but takes no writes until the limit is raised.

## Tests
`an_idle_transaction_cannot_hold_a_store_at_its_log_limit`, `a_store_that_is_full_refuses_more_and_can_still_be_read_and_emptied`,
`a_store_whose_checkpoint_cannot_fit_is_read_until_its_limit_is_raised` and `test_an_idle_transaction_cannot_hold_a_store_at_its_log_limit`. The first reproducer now reads its file, and those with an idle transaction pass.

## An independent check
Both stores ran near a limit of 16 MiB through 84 kills of the daemon or the Python store, and 4,000 seeds of the simulator ran with small limits: no write was lost or half applied, though in 350 of them the run ended early, nearly always because the cluster never came to rest. A late small writer could still hold the checkpoint back, which is [now fixed](checkpoint-waits-for-a-late-writer.md). `a_transaction_whose_redo_is_refused_does_not_commit_on_its_offer` was added.

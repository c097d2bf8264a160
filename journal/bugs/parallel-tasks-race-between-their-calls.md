---
state: open
kind: wrong answer
note: >
  Python's tasks are safe at a store in all but rare shapes, and in PostgreSQL for simple writes by the same key. A plain thread beside its owner is not.
---
# Parallel tasks of one transaction can lose an update if each reads by one call and writes by another

Found by reading the code. Fixed for Python's tasks and threads at a store or a PostgreSQL row that a key names, and at a store in other languages where their reads overlap.

## The cause
Two tasks of one owner or handler send read, read, write, write. So does one task that reads twice and then rightly writes twice.

## The fix
- Python sends a number for the calling task or thread, and for the tasks that have started it. A store judges those [as it does handlers](parallel-calls-lose-an-update-one-hop-away.md). A task takes a further number while a child runs beside it, and each job of a `ThreadPoolExecutor` has its own.
- In any language, the daemon marks a call whose caller has another outstanding. If two calls have read one value, and one of them is marked, a store allows one change, and then no overwrite before another read.
- Scans count as reads. Parallel handlers of which each overwrites what the next has read are vetoed too. Tasks are not, since many rightly scan and then insert side by side.
- After such a veto `transact` tries once more, with Rust's calls or Python's tasks one by one. Each waits for a second at most.

### In PostgreSQL
The adapter checked only reads and writes of one call, so even parallel handlers lost updates there. It now gets the same numbers, and applies the first rule, in `races.rs`. Two writes clash only if they name the same row by a key, and the same column. `SET n = n + 1` overwrites nothing, and neither does `SET at = now()`, but `SET n = coalesce($1, n)` does. An independent check found the last two wrong at first. A time that the client sends does count, so two increments that also set one are vetoed if their tasks have read the row.
The second rule was built there too, and undone. An independent check found that it vetoed, for good, an owner that reads a row by two parallel calls, and then marks it paid and shipped in turn. Those are the very calls of two futures that lose an update. So PostgreSQL does not check tasks without names.

## What is open
Tasks without names whose reads do not overlap, or whose setter looks at the key first. The futures of one `join!`, or the clients of one gateway handle, then make the very calls of a single task, from the same task. So does a Python owner beside one plain `Thread` of its own. A Python task can also [miss a race with its own child](fan-out-hides-a-lost-update.md) over many calls, and a thread [after a transaction of its own](own-transaction-hides-a-lost-update.md).

Giving each call the name of the last one to return was thought through. It misses tasks that sleep between their calls, and vetoes a single task that reads, writes in a `join!` and writes again. Tokio's task ids and Java's threads were not used: nothing says which has started which, so a parent that awaits its child would be vetoed.

A server with its own state does not check this. Nor does PostgreSQL's adapter for a write that is not [simple](../../docs/postgres.md#what-a-read-sees), such as one with `FROM` or `WITH`, for two writes that name the row by different keys, for a read that is over 4,096 statements back, for futures within one handler, or for a rule across rows. To count an unkeyed write for its whole table would veto tasks that each list rows of their own and then update them. A rule across keys is not checked across two stores, nor for `add` and `append`.

## What it costs
A store notes each key that a transaction uses, until that ends. A call from a Python task carries 8 bytes for each number. The adapter notes the rows of each statement, and looks through those at each write. None of this was timed. Outside `transact`, tasks that each check a key and then change it by one sound call are now vetoed if they interleave.

## Tests
`test_parallel_calls.py`, `futures_whose_reads_overlap_lose_no_update`, `transact_makes_calls_that_have_raced_one_by_one`, the store's `overlaps`, and PostgreSQL's `races`. `futures_whose_calls_do_not_overlap_lose_no_update`, `futures_whose_reads_of_a_row_overlap_lose_no_update` and `parallel_handlers_lose_no_update_of_a_row_that_no_key_names` are expected to fail.

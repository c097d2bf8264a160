# A nearly full store whose checkpoint is cut short takes no writes until its limit is raised

New. Open.

## How it showed
If a store that holds more than about a quarter of `log_mib` is killed during a checkpoint, or a smaller one several times in a row, its writes may abort as `overload` until an operator raises the limit.
It still starts and is read, and nothing is lost.

## The cause
The records of a checkpoint that was cut short stay in the log until a later one is complete, and that one needs room for a whole copy beside them. This is what remains of [a worse bug](bug-store-at-log-limit.md).

## The fix
None has been tried. To let a checkpoint go over the limit would only raise the number of kills that it takes, and would weaken the limit. What is left to try: a store that resumes its checkpoint, and writes
only the keys that a replay from the first of those records would get wrong; or a way for a server to have the daemon drop them.

## Tests
`test_a_full_store_takes_writes_after_its_checkpoint_was_cut_short` is expected to fail.

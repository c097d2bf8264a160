# After a very long field, a turn with a small input can allocate megabytes

New. Open.
Found by a fuzzer, in its first long run since it counts costs.

## How it showed
In the seeds 3000, 3535 and 4192 of `long_fields`, one turn allocated 1.1 to 2.2 MB, where its input allows about 1 MB. No host stopped, and no answer was wrong.

## The cause
It was not traced. Each such turn took only 15 to 33 allocations, so it may be the copying of a field that an earlier turn had taken in. Whether the daemon or the allowance is at fault is not known.

## The fix
None was tried, for want of time.

## Tests
`no_turn_after_a_long_field_takes_memory_out_of_proportion` is expected to fail. It replays one seed, which a change to the core may move.

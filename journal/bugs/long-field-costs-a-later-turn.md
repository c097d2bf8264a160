---
state: fixed
---
# After a very long field, a turn with a small input can allocate megabytes

New.
Found by a fuzzer, in its first long run since it counts costs.

## How it showed
In the seeds 3000, 3535 and 4192 of `long_fields`, one turn allocated 1.1 to 2.2 MB, where its input allows about 1 MB. No host stopped, and no answer was wrong.

## The cause
A server could attach a cycle of 4,096 waits to an abort of any reason. That is 360 kB in memory, and each host of the transaction copies an abort once for every caller, callee and event.
Backtraces of the large allocations showed it, once aborts had more steps and the fuzzer met it in its first seeds.

## The fix
The cycle is dropped where the request enters, unless it is that of a `Quit` for a deadlock. Nothing else ever showed it.

## Tests
`no_turn_after_a_long_field_takes_memory_out_of_proportion` attaches the longest cycle to every reply.

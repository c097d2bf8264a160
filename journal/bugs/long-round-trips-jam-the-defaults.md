---
state: open
kind: delay
---
# With round trips of 2 to 10 ms, the defaults have a p99 of over a second at the standard load

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Proofs lengthen each hold, so hot keys pass their limit sooner. It is probably [the jam on hot keys](many-hot-keys-hold-up-cool-ones.md).

## Tests
`the_defaults_meet_their_p99_with_round_trips_of_6_to_10_ms` is expected to fail. In the simulator, one second of the standard mix has a p99 of about a second, where the goal is 250. It meets the goal with round trips of 1 ms.

The simulator needs longer trips than real processes do, on which `amalgam bench --hosts 12 --rate 1800 --round-trip-ms 2,10` shows it. These runs took 3 s:

| round trip and tail, ms | p99 of the defaults, ms | with `machines_are_never_rolled_back` |
| --- | --- | --- |
| 2 and 8 | 78 | 31 |
| 3 and 10 | 277 | 52 |
| 4 and 6 | 506 | 82 |

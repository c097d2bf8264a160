---
state: open
kind: delay
---
# With round trips of 2 to 10 ms, the defaults have a p99 of over a second at the standard load

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Proofs lengthen each hold, so hot keys pass their limit sooner. It is probably [the jam on hot keys](many-hot-keys-hold-up-cool-ones.md).

## Tests
None. `amalgam bench --hosts 12 --rate 1800 --round-trip-ms 2,10` shows it.

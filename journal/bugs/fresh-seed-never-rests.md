---
state: open
kind: hang
note: >
  One simulated run in 100,000 shows it.
---
# After faults and many moves of a service, a host can still hold a force or a scan 14 s later

Found by [a fresh seed](../final-check-0.4.0.md#the-seeds): `amalgam sim --defaults --failover --seed 931015750 --trace`. The run ends there, so its final values were not judged.

## The cause
Not traced. The seed fails on `fdd6a935` too.

## Tests
`a_fleet_comes_to_rest_after_many_moves_of_a_service`, which is expected to fail.

---
state: open
kind: delay
note: >
  Measured on one machine: 8% at p50 for readers. Writes of 40 kB probably have a longer tail too.
---
# Readers are a little slower since the changes for slow hosts

Found by [alternating runs](../other-workloads-after-speed.md) of the code before and after those changes.

## How it shows
Eight hosts that only read, at 6,000 a second, have a p50 of 6.5 ms in place of 6.0, in seven rounds of seven. Writes of 40 kB had a worse p99 in six of seven on a noisy disk, and the same with disks in memory.

## The cause
Not isolated. For readers we suspect [the pacing of links](../busy-links.md).

## Tests
None: speed is measured by the benchmarks.

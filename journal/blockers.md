# Blockers first, short queues, and a stuck blocker yields

This is the rule for lock contention, and the limit for processors, as they stand. They replace [clogs](clogs.md), haste, the
[window](twice-the-load.md) and the [lanes](failover.md).

# On a slow link, a standby's copy of a large service makes its healthy host count as down, and other work there aborts as `failure`

Found by an independent check. Open.

**Kind:** other: a wrong reason, and lost availability. No data is lost.

**Promise:** guarantees.md: "No abort says `failure` without a fault."

**Steps:** Four hosts have links of 25 Mbit/s. A store on host 0 holds 12 MiB, and is given a standby on host 1. Three owners commit small writes to another store on host 1. Then the standby's process starts, and host 1 begins to follow. From 30 to 95 of those small transactions abort as `failure`, "host 1 cannot be reached". Nothing has failed.

With six replicas it also showed at 50 Mbit/s and 6 MiB, where the guardians deposed host 1 too. At 100 Mbit/s it cost only delays of up to 1.6 s. It showed once on fast links with round trips of 180 ms, when a host began to follow two services of 1.2 MB.

**Repeats:** every run: twice at 25 Mbit/s, and once at 50.

**Control:** with the same links and no standby's process, all commit. So they do at 40 Mbit/s beside a transaction that writes 6 MiB, since a store waits for a force after each batch.

**Cause:** from reading. `Import::flush` in `crates/core/src/failover/transfer/import.rs` keeps half a segment, 2 MiB, on its way to every guardian, whatever the links carry. In `crates/daemon/src/links/queue.rs`, replicas' messages have no window, and pongs go into the same stream behind them. So a pong takes longer than `patience_ms` once the guardians' copies of 2 MiB take a second.

# What the fixes for correctness cost

Each bug's file says what its fix costs in kind. This page has the measurements, against `7223469`.

## Speed
`amalgam bench`, release builds of `7223469` and `1cb8555` in turn, on a machine with 32 cores that ran nothing else. The three runs of each are given in their order. Every run passed its check.
The fixes that came after `1cb8555` are not in these figures.

| | build | p50, ms | p99, ms | commits per core-second | TCP segments a transaction |
| --- | --- | --- | --- | --- | --- |
| `--hosts 8 --rate 3000 --seconds 10 --ordered` | before | 3.9, 3.5, 3.5 | 75, 7.0, 12 | 597, 640, 629 | 16 |
| | after | 6.0, 5.6, 6.0 | 13, 12, 20 | 446, 458, 448 | 35 to 36 |
| `--hosts 8 --rate 1200 --seconds 8 --round-trip-ms 1.5 --fsync-ms 0.5` | before | 9.1, 8.8, 8.9 | 21, 20, 23 | 339, 373, 353 | 16 |
| | after | 14, 14, 15 | 36, 34, 55 | 270, 277, 245 | 34 to 35 |
| `--hosts 40 --rate 6000 --seconds 8 --warm-up 3` | before | 3.5, 3.5, 4.1 | 7.7, 7.3, 22 | 474, 494, 461 | 16 |
| | after | 6.2, 6.8, 6.9 | 17, 25, 34 | 338, 338, 320 | 33 to 34 |
| `--hosts 8 --rate 15000 --seconds 6 --ordered` | before | 7.2, 7.4, 9.9 | 19, 18, 123 | 1142, 1144, 1071 | 9 to 10 |
| | after | 16, 16, 16 | 66, 69, 71 | 1065, 1064, 1045 | 10 to 11 |

So a transaction takes 1.5 to 2.2 times as long, and below the highest rate twice the packets and about 40% more processor time.

Simulation shows that nearly all of it is [the poll before each call](bug-frozen-clock.md). These are single runs of `sim-load --hosts 16 --rate 2400 --seconds 8 --tail-ms 8`, made as that fix and
[the end of yielding](bug-cycles-ended-as-conflict.md) were written. They give p50 and p99 in ms:

| | `7223469` | with `machines_never_freeze` | the defaults |
| --- | --- | --- | --- |
| as it is | 8, 24 | 8, 23 | 18, 50 |
| `--bursts 3:400ms/2s` | 9, 121 | 9, 105 | 23, 1,075 |
| `--hottest-rate 120` | 9, 83 | 9, 54 | 22, 6,872 |
| `--serial --fault kill@2s+1s:3` | 14, 799 | 14, 772 | 43, 5,567 |

**Hot keys give out sooner,** since locks are held for longer. In the last two rows they are past their limit with the defaults.

## Availability
| fault | before | now |
| --- | --- | --- |
| a power loss leaves one member of a group down | it went on after 1.5 s, and could lose a commit | it [waits](bug-power-loss-with-a-host-down.md) for that host or the operator |
| a machine reboots beside a silent member, or a whole group does | it asked only its group | it needs [most of the fleet in reach](bug-restored-host-revives-an-ended-epoch.md) |
| a host is replaced beside a dead guardian | it went on | it waits for that guardian or the operator |
| a host falls silent while others wait for its locks | they were free after 0.1 s | after about 1 s |

## Formats
The log's format and the peers' protocol are both at version 5, and [all hosts upgrade at once](../docs/installing.md#upgrading-and-removing). The stores' checkpoints and the records of the
adapter for PostgreSQL have changed too. Each reads what the last version wrote, but there is no way back.

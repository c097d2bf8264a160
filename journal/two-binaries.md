# Two binaries: `amalgam` and `amalgam-lab`

## The problem
One binary held the daemon, the operator's commands, the benchmarks, fault injection, the simulator and the examples. The Debian package put all of it on every
production host. Its link-time optimisation ran on one core, and took two thirds of a release build.

## The choice
`amalgam-lab` is a second binary of the package in `crates/cli`, behind the default feature `lab`. For a command of the lab, `amalgam` replaces its own process
with the `amalgam-lab` in its folder, so process ids, signals and exit codes stay as they were. It passes its own path in `AMALGAM_BINARY`, and the lab starts
its daemons from that file. A folder with `amalgam-old` and `amalgam-new` therefore measures the daemon that was named. A run with faults of disks or links
still uses the lab's rigged daemon.

| option | why not |
| --- | --- |
| a package of its own for the lab | `cargo install --path crates/cli` would install only `amalgam`, and cargo would not build the lab for the tests in `crates/cli` |
| the lab holds a copy of every command, and runs itself as the daemon | benchmarks would measure a binary that nobody deploys |
| look for the lab on `PATH` too | it could silently be of another version |
| `default-run = "amalgam"` | `cargo run` builds only one binary, so `cargo run -- demo` would find no lab, or a stale one |

None of these was built. For `cargo run`, the small launcher in `dev/run` builds both binaries in its own profile and then runs `amalgam`.

## What it gained
`cargo build --release` from an empty folder, once each, on six cores of a machine whose other cores were overloaded.

| | before | after |
| --- | --- | --- |
| the whole build | 6 min 17 s | 5 min 14 s |
| its processor time | 12.5 core-minutes | 13.8 core-minutes |
| the last step, for `amalgam` | 249 s | 110 s |
| the last step, for `amalgam-lab`, at the same time | | 203 s |
| `amalgam`, stripped | 17.1 MB | 10.3 MB |

An earlier pair of builds on shared cores took 6 min 29 s and 11 min 8 s. The load average was about 25 during the first and 70 during the second, so that pair compares nothing.

We hoped for more. The lab links nearly everything, since the simulator holds the core and the rigged daemon holds the daemon. Cargo cannot turn link-time
optimisation off for one binary, so the lab's last step now sets the pace. The Debian package is built with `--no-default-features`, and skips that step.

# Running the tests side by side

## The problem
`scripts/test` took 25 minutes on 32 cores. `cargo test` runs one test binary at a time, so each binary ended with its slowest test alone. Every test got
four cores, although most use one. Python's lints came last, so an unused import showed after the whole run.

## What the tests need
One run measured each test's processor time, with its child processes. The machine was overloaded, so the wall times are long.

| | tests | processor time | wall time, summed |
| --- | --- | --- | --- |
| on real processes | 460 | 1,210 s | 3,190 s |
| the simulator | 74 | 2,400 s | 5,230 s |
| the core | 785 | 670 s | 1,970 s |
| the models | 36 | 340 s | 720 s |

A test on real processes mostly waits, and uses 0.4 cores on average. The longest test with one thread, `nor_beside_slow_hosts_whatever_the_seed`, needs 268 s.
No schedule can end sooner than that.

## The choice
`cargo nextest` runs the tests of all binaries from one queue, and `.config/nextest.toml` gives each a number of cores.

- A test on real processes takes two cores, since it must pass on a machine with two anyway. One that puts a cluster under load takes four, as before.
- A deterministic test takes one core for each of its threads, and the long ones start first.
- Python's tests run beside the others on four cores, if the machine has eight or more.
- No test is tried again.

Each test is now a process, so a `static` lock no longer keeps two tests apart. The two that share `target/orders-venv` are in a test group for that reason.

The three searches of 2,000 seeds could have left the suite. They take 1,090 core-seconds, or 34 s of a machine with 32 cores, and they guard the promises, so they
stayed. `scripts/test-long` runs the searches that the suite never ran: the largest models, 100,000 seeds, the fuzzers and the planted bugs.

## What it gained
On 26 cores at a load average of 40 to 85, with the dependencies already built, the whole script passed in 15 min 28 s and used 105 core-minutes. The 1,628 tests
under nextest took 728 s of that. The aim is 10 minutes on 32 idle cores. That was not measured, and nor was the gain of each change by itself.

## Four lanes
By release 0.3.0 a run from a fresh clone took 27 minutes. Lints, Clippy, the build, the tests, the stories' second run, Jaeger and the doctests ran in turn. Python's and
Java's tests each ran one at a time. And a test on real processes, which mostly waits, held two places of a queue that the simulator needed too.

| option | |
| --- | --- |
| one queue, and one core for every test | The quickest on paper. But 32 clusters would start at once beside the simulator, and a daemon that stalls for a second counts as down |
| lanes on pinned cores | A cluster of eight daemons needs several cores for a moment, and then none. Pinning takes away those that are free |
| **lanes that share the cores, with the simulated tests at `SCHED_IDLE`** | Tests with clocks keep their two cores each. Those without run in what is left |

`nice` would not do: the daemons of a local cluster run as `SCHED_BATCH`, which preempts an idle task when it wakes, but not a nice one. The idle lane has only half as many threads as
the machine has cores, since a container's quota counts idle tasks too. Under 16 cores the lanes run in turn.

| change | evidence |
| --- | --- |
| Lints, downloads, and the builds for Python and Java run beside the main build | Python's module takes 230 core-seconds, but keeps few cores busy. Clippy needs a folder of its own, since cargo locks one |
| `pip` installs from a folder of wheels during the tests, and `npm` from its cache | About ten tests asked a registry, one after another. The test of the Rust package still asks for the index, since cargo reads no git URL offline |
| Python's tests run in three workers, and only each test has a time limit | 263 tests took 133 s, and used 1.1 cores |
| PostgreSQL's data is copied from a template | Most of 350 tests ran `initdb` twice, which syncs a thousand files. Not timed by itself |
| About 230 light tests take one core | Their clusters let a host be silent for 2 s, and they have no upper bound on time but that for a hang |

One template would be wrong. The adapter knows a database by its system identifier, so two copies would pass for one database. The nth server of a process copies the nth template.

## Six replicas
Users get six replicas, and the fixtures had four or three. Four stay, since their margins are narrowest. With `SIX_REPLICAS` set the fixtures take six, and `scripts/test` runs the tests of
commit, recovery and failover once more so. A test of four hosts then has six.

Of 479 stories, 66 failed at first, and of the tests on real processes about a fifth. None showed a fault in the system. Nearly all name hosts: they cut off two guardians and expect no
majority, strike hosts 4 to 7 as a whole group, or need two groups that share no host. One expected a roll call to end after 2 s, and six replicas wait for stragglers a little longer.
The stories of failover and the SDK's tests of the coordinator log now take the group's size from the fixture. The others are left out by name in `.config/nextest.toml`, and
`six_recovery.rs` plays their chief cases on whole groups of six. The daemon's tests of faults already had twins for six.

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

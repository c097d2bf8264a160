---
state: fixed
---
# With the defaults, hot keys and narrow networks are overrun by a load that they used to carry

New.
Found by the independent check of [another fix](set-back-forgets-what-was-not-logged.md).

## How it showed
Without `machines_are_never_set_back` a hot key takes about a third as many updates, and a transaction over twice the packets. A fleet that was sized for the coordinator log is then past its limit with no fault at all: owners that need its busy keys
are turned away for overload, and those that try again may take many seconds to commit.

In the simulator, `sim-load --hosts 16 --rate 2400 --tail-ms 8` commits all of its load with the setting. Without it nine tenths commit each second, and the rest go round their retries, for a p99 of 14 s. Six of the tests in `sim/tests/load.rs` fail with the defaults on the same machines.

On real processes the audit's `healthy_contention`, in which no key is wanted over 30 times a second, turned thousands of owners away in two runs of three with the defaults, and in none with the setting or at 094eee6.

## The cause
[Pledges](set-back-forgets-what-was-not-logged.md) put two forces into each call, and two more into each commit, all while the locks are held.

`healthy_contention` is nearer its limit than its keys' rates suggest: each bank of five accounts has 50 transactions a second, most of which conflict. In the simulator it has no `overload` while a transaction takes 23 ms, and
has some from about 30 ms on, which fsyncs of 1.1 ms or a busy machine bring about. No era began in those runs, and no decision took 100 ms.

## The fix
One part fed itself, and [is fixed](holds-fed-the-thrashing.md): past the limit a fleet now refuses early and commits the rest. `healthy_contention` still fails on a busy machine, since it allows no `overload` at all.
Pledges in the guardians' memory would shorten each call, but [are not as safe](readers-force-by-default.md).

What remains is capacity. On machines with a third of the delays, or a network twice as wide, the same six tests pass with the defaults. No cheaper way to survive a revert is known; [that fix](set-back-forgets-what-was-not-logged.md) says why the coordinator log does not.
Left to try: no pledges on a fleet whose every hypervisor shows a generation. A site that never resumes a machine's memory should use the setting.

## Tests
`the_same_machines_carry_the_same_hot_keys` and `the_same_network_carries_the_same_load` are expected to fail. The second has 130 transactions a second, since its first load of 100 [now passes or fails by chance](../changed-tests.md).

## An independent check
By reading, the eight bodies are unchanged, and as strict as before under the setting. The six scaled twins are easier tests and replace nothing: they show recovery on better machines, with factors that were chosen to fit.
Only two of the six have an unscaled twin that is expected to fail.

## Since the commit was rebuilt
Calls take no force any more, and the setting no longer changes the commit. The tests now run once, with the defaults and on the unscaled machines, and the two expected failures above pass.
One of the six still fails. After a pause of 500 ms at hot keys, 16 hosts at 2,400 transactions a second need 3 s or more to work off the backlog. Over six seeds, the p99 of what was due 3 s after the pause was:

| | p99 |
| --- | --- |
| `a3d0c0d2` with the setting | 47 to 186 ms |
| `a3d0c0d2` with the defaults, one seed | it collapsed: 941 transactions never committed, and the p99 of the run was 11.5 s |
| the new commit | 122 to 2,564 ms, and all committed in the seed whose totals were read |

`hot_keys_at_their_limit_recover_from_a_pause_even_if_no_owner_can_yield` is expected to fail, and its twin on machines with a third of the delays passes.

Past the limit of its keys, a fleet should answer nine tenths of its owners within a second. That held for the test's two seeds until late in the rebuilding, and then one fell to 86%. Over 16 runs it is 76 to 99%, and under 90% in six.
`a3d0c0d2` was not measured over those seeds, and the cause was not looked for. `past_the_limit_of_its_keys_a_fleet_refuses_early` now runs all 16 and is expected to fail. In every run at least 91% commit, and the fleet recovers.

## Since overload control was rewritten
Both tests now pass unchanged. The holds at admission made the backlog and the late answers, and [a cap on each queue](../one-cap.md) has replaced them.

# With the defaults, hot keys and narrow networks are overrun by a load that they used to carry

New. Open.

## How it showed
Without `machines_are_never_set_back` a hot key takes about a third as many updates, and a transaction over twice the packets. A fleet that was sized for the coordinator log is then past its limit with no fault at all: owners wait for seconds,
and are turned away for overload.

In the simulator, `sim-load --hosts 16 --rate 2400 --tail-ms 8` commits all of its load with the setting, and about half without. Six of the tests in `sim/tests/load.rs` fail with the defaults on the same machines.

On real processes the audit's `healthy_contention`, in which no key is wanted over 30 times a second, turned thousands of owners away in two runs of three with the defaults, and in none with the setting or at 094eee6.

## The cause
[Pledges](bug-set-back-forgets-what-was-not-logged.md) put a force into each call, and two more into each commit, all while the locks are held.

## The fix
It is capacity, not recovery. On machines with a third of the delays, or a network twice as wide, the same six tests pass with the defaults. No cheaper way to survive a revert is known; [that fix](bug-set-back-forgets-what-was-not-logged.md) says why the coordinator log does not.
Left to try: no pledges on a fleet whose every hypervisor shows a generation. A site that never resumes a machine's memory should use the setting.

## Tests
`the_same_machines_carry_the_same_hot_keys` and `the_same_network_carries_the_same_load` are expected to fail. The rest of `load::with_the_defaults` passes.

## An independent check
By reading, the eight bodies are unchanged, and as strict as before under the setting. The six scaled twins are easier tests and replace nothing: they show recovery on better machines, with factors that were chosen to fit.
Only two of the six have an unscaled twin that is expected to fail.

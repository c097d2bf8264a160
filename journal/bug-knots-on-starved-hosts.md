# On hosts that are short of processor time, a knot within the limit can outlast 3 s

H9. Open.

## How it showed
If tens of thousands of waits are in one knot, and the hosts have only a part of a core each, its cycles may be broken after more than 3 s, or be left to a deadline.

With 64,000 waits on eight hosts in a test build, the longest cycle stood for 8.2 and 10.2 s on three shared cores, against 10.0 and 11.0 s before the limit in alternating runs. At the lowest priority on 32 cores with three times
as much work it stood for 3.8 s, and for 5.3 s where nearly 100,000 waits were asked for. None of this has been measured on idle cores.

In an independent check on 16 cores of a busy machine it was later than before the limit. The longest cycle of the first reproducer stood for 3.4 s against 2.2 s at 094eee6, and `larger_gridlock` had a late one in two alternating runs of two, against none.

## The cause
[The limit](bug-knots-have-no-limit.md) counts work, and assumes a core for the host that sweeps. While that host chooses victims it asks nobody, so the others begin sweeps of the same knot, which costs most where they share cores.

## The fix
None was built. A sweeper could keep the others from sweeping, but a slow one would then hold up quick ones. Left to try: a sweep that has chosen for a second turns its remaining suspects away as `overload`.
That must not hit a small knot after a pause of its host, and it gives up the reason `deadlock` to keep the time.

## Tests
`so_is_one_within_the_limit_on_a_third_of_a_core` is expected to fail. The audit's `larger_gridlock` shows it on real processes.

---
state: fixed
id: H9
---
# A sweep that was short of processor time went on choosing victims for as long as that took

H9.
Found while H9, which an independent review had reported, was being fixed and checked.

## How it showed
With a third of a core, a sweep of 64,000 waits in one knot took 3.8 s to name its last victim.

## The cause
[The limit on knots](knots-have-no-limit.md) counts work, and assumes a core for the host that sweeps.

## The fix
After 1.5 s a sweep stops judging, and turns away as `overload` the suspects that its sieve has picked and that it has not come to. Without them the knot has no cycle.
It does so only in a look whose large knots have 32,768 waits. A turn counts for 100 ms at most, so a pause of its host turns nobody away.

## What it costs
On starved hosts [some members of such a knot end as `overload`](knots-on-starved-hosts.md), and up to a third more of them than victims would have. One starved host is enough, if it is the one that sweeps.

## Tests
`a_sweep_with_a_part_of_a_core_leaves_no_cycle_and_ends_in_time` and `it_turns_nobody_away_for_a_pause_or_from_20_000_waits`.

## An independent check
A sweep that was both starved and paused [turned transactions away for stale waits](paused-sweep-turned-stale-waiters-away.md), which is fixed. So is that [the waits of all looks added up](looks-counted-the-same-waits-twice.md).

---
state: fixed
id: H9
---
# Nothing kept a knot from growing until its cycles outlasted 3 s

H9.
Found while H9, which an independent review had reported, was being fixed and checked.

## How it showed
With far more than 64,000 waits in knots, or many hundreds of thousands in all, a sweep took so long that cycles stood for over 3 s.

## The cause
Choosing victims takes [more than linear time](large-knots.md). Each host bounded its own waits, and nothing bounded their sum.

## The fix
There are two limits now, and a transaction that is beyond one is aborted as `overload`.
- **65,536 waits in [large knots](tiny-knots-turned-a-ring-away.md).** A sweep counts them as soon as it has found the knots, which takes linear time. It turns away the youngest members of the largest knots, and chooses victims among the rest. Fewer are allowed if they wait for many holders each: the knots may have 262,144 nodes, and each wait takes one for every holder.
- **524,288 queues and claims in one sweep.** Each host says how many it has before it shows them. If they are too many, the hosts that answer once half of the room is taken get a ration, and turn away the newest waits of [their fullest servers](full-sweep-turned-bystanders-away.md). A host with less than an even share of half the limit loses none.

So a wait that is too many is refused by the next sweep, and not as it begins. No host knows the sum at that moment, and a fixed share would leave each of 400 hosts only 160 waits.

They also bound the sweeper's longest turn, which had been 374 ms at 433,000 waits. In a test build on a busy machine, seven shapes of up to that size now took 8 to 121 ms in their longest turn, and 1.8 s at most in all. A host counts as down after 1 s.

The limits count work and not time. Hosts that are short of processor time [can be late below them](knots-on-starved-hosts.md), and on such hosts the first reproducer still fails.

## What it costs
Beyond the first limit, members of real cycles end as `overload` and not as `deadlock`, and more of them than victims would have. The peers' protocol has changed.

## Tests
`a_knot_of_128_000_waits_is_undone_in_time`, whose helper now makes its `Untangling` by a constructor, `a_knot_of_waits_for_many_holders_each_is_undone_in_time`, `a_knot_of_too_many_waits_loses_its_youngest_as_overload` and `of_more_waits_than_a_sweep_has_time_for_the_fullest_hosts_turn_away_their_newest`.

## An independent check
Two attacks in memory succeeded, and are fixed: a server could have [the callers of others turned away](full-sweep-turned-bystanders-away.md), and tiny knots [the members of a ring](tiny-knots-turned-a-ring-away.md).
By reading, a host that answers after the rations were shared is given room of its own, so stragglers could take a sweep beyond its limit, which [is fixed](stragglers-overfilled-a-sweep.md). The first reproducer was not run again.

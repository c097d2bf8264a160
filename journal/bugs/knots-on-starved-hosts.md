---
state: fixed
id: H9
---
# A deadlock of tens of thousands of waits could be broken late, above all on hosts with only part of a core

H9.
Found while H9, which an independent review had reported, was being fixed and checked.

## How it showed
If tens of thousands of waits are in one knot, and the hosts have only a part of a core each, some of its members are aborted as `overload` and not as `deadlock`. Some of its cycles may still stand for over 3 s.

On six busy cores the first reproducer still fails in [one run of four](sweeps-of-one-knot-refuted-each-other.md), where 094eee6 failed in none. `larger_gridlock` had no late cycle in its one run there, and 2,471 aborts as `overload`.

## The cause
A knot of 64,000 waits needs about 8,000 victims, and each confirmation asks two dozen questions. In a test build, eight hosts used up six cores for 3 s on one such knot. The search for cycles was a twentieth of that.

## The fix
[A knot is now confirmed once, and not for each victim](../confirm-first.md), and the search for each victim's cycle leaves out most of the graph. The knot of the test takes 135 turns, where it took 434, and the roots have nothing left to ask.
On a third of a core that is 1.2 s. With less than that, the suspects that are left after 1.5 s are still turned away as `overload`, as [the guarantees](../../docs/guarantees.md) say.

## What was tried before
Sweeps [no longer get in each other's way](sweeps-of-one-knot-refuted-each-other.md), and one [stops judging after 1.5 s](starved-sweep-had-no-time-limit.md). That keeps the time by giving up the reason.
It does not help hosts that are too starved to gather, confirm and abort in the other 1.5 s.

A quicker search would not be enough. Of the 434 turns of the test below, 145 pay for the accusations, and the test allows 233.

Some limit must stay. A victim may be told `deadlock` only once a cycle of its own is proved, so the work grows with the victims, and a host's share of a core has no lower bound. For any detector there is thus a knot that must break either the 3 s or the reason. Only cheaper accusations can move that point.

## Tests
`a_knot_within_the_limit_is_undone_in_time_on_a_third_of_a_core`, which failed before. It counts the turns that it takes to ask about the knot and to judge every suspect.

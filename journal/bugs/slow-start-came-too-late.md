---
state: fixed
id: H1
---
# A load just beyond its network jammed a fleet of 48 for seconds before anybody held back

H1.
Found while H1, which an independent review had reported, was being fixed and checked.

## How it showed
48 real daemons on a network of 10,000 packets a second were offered 150 transactions a second. In the first seconds cycles stood for 3 to 9 s, and a decision took 5.2 s.

## The cause
At 094eee6 that load took three quarters of the network. With [pledges](defaults-carry-less-load.md) it takes more than all of it, and so met a weakness that was older. A fleet of under 64 hosts needed three rounds with
late peers or polls of 200 ms, which a queue of 100 ms shows only once it loses packets. By then, after 1.6 s, about 200 transactions had begun. With their pings, inquiries, sweeps and retransmissions they kept the network full for 5 to 9 s.

## The fix
From 32 hosts on, a slow start begins as soon as one poll has taken 20 ms longer than usual and the next has been out for 50 ms longer. One stall or outage alone does not do that. The rule of 50 ms for whole rounds also holds from 32 hosts on.

Slower inquiries, quick searches that outlast a silence, and a lower least rate were tried too. None kept the cycles in time by itself or added clearly to this, so none was kept.

## What it costs
A host of such a fleet whose polls are slow twice in a row for another reason, such as a busy machine, begins fewer than it commits for a moment, and pings, asks and sweeps less often for at least 4 s.
In alternating runs of 48 hosts on eight busy cores, at 600 and at 1,500 transactions a second, any difference was within the noise.

## Tests
`a_wide_fleet_holds_back_before_its_network_is_jammed`, which had 74 commits without the fix and needs 300; `cycles_are_broken_in_time_when_the_load_outgrows_the_network`; and `a_wide_fleet_is_held_back_at_once_by_a_queue_that_grows_but_not_by_one_stall`.

With the defaults, the first seconds of the first reproducer had a late cycle in each of three runs just before the fix, and in none of five after it. Its slowest cycle then stood for 1.3 s, and its slowest decision took 0.8 s.
It still exits with 1, since it asks for 90% of a load of which this network [carries about 60%](defaults-carry-less-load.md). With `machines_are_never_set_back` it passes.

The second reproducer used to pass because its jam aborted its 1,000 waiters as `failure`. They now survive, and [their upkeep](crowds-were-pinged-in-step.md) takes about 40% of the network. With the setting the load still fits.
With the defaults it gets a third of its commits and exits with 1, though no cycle or decision is late. The third passes with the setting, and with the defaults commits 89 to 94% where it needs 90. It also fails if a commit is under way as its outage begins, of which its checker is not told.

## An independent check
By reading, one slow poll alone starts nothing, and a fleet of under 32 hosts is as it was. Its tests were run again and pass. Nothing else was tried.

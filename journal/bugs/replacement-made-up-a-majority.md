---
state: fixed
---
# A replacement let the small side of a cut give out a host's id, or reopen a log, a second time

New.
Found by the fixer of [the same mistake in seals](seal-counted-a-replacement.md), by reading.

## How it showed
With five hosts of nine silent, one of them was replaced. `fleet add` then found its majority, although the only host that two majorities need share was gone.
Two independent testers showed at the same time, on real processes, that two machines then got one id, or both halves of a log were reopened, and that confirmed commits were lost. Their four cases now keep every commit.

## The cause
Bids and claims rest on two majorities sharing a host that remembers. A replacement answers under the old id, and remembers nothing.

## The fix
All three count alike: a host that was removed or replaced since the last seal is silent, unless every host answers.

## What it costs
`add` and `reopen` are refused where the silent and such hosts together are half of the fleet. They go ahead once more hosts are back, or all that are missing have been replaced.

## Tests
`a_replacement_does_not_make_up_the_majority_for_a_new_id`, which fails without the fix.

## An independent check
On real processes, across a cut. Before the fix two machines became one host and both confirmed commits, in two runs of two, and both halves of one log were reopened, which then stalled, in six of six.
With it the second `add` and the second `reopen` are refused, and every commit is kept, in two runs each.
[A restored directory](seal-counted-a-replacement.md) still counts. That was shown for a seal, and by reading it holds for an id and a reopening too.

On real processes, with nine hosts cut four to five and one of the five replaced. Before the fix both commands went ahead, and `fleet show` then said that all was well.
With one id given out twice, a read found 0 in place of 100. With both halves reopened, one lost disk later took a confirmed commit, in three runs of three. With the fix both are refused, in one run each, and nothing is lost.
If all five die and are replaced, every host answers, and `add` does give out the id of a living host again. That was run once, and another log had lost three disks by then.

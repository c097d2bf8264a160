# Former members that start again as `init` made them revive their first epoch

New. Open.

## How it showed
If a host and its three first guardians all start from the directories that `init` made, or one of them empty, and reach no other host, that host opens with an empty log. Its present guardians have everything, so its reads are stale.

A story in memory shows it, after all three seats had moved. It takes a bad disk on every first member, but only one in the present group.

## The cause
A replica whose epoch has logged nothing takes no [census](bug-restored-host-revives-an-ended-epoch.md), so that a new cluster or host opens as soon as its own members have started. Those four look just like one.

## The fix
One was tried, and works in the story: in `pass_unless_ended`, make `is_new` demand `roster.founded > 0`. All other stories, the tests in `tests/replicas` and the simulator's load tests passed with it. It is not in, because
the simulator's seeds and the tests on real processes could not be run with it in time, and it changes every first start: no group would open before most of the fleet is up, and each host would dial half of it.
What is left is to run those, and to measure the first start of a large fleet.

## Tests
`former_members_that_start_again_as_init_made_them_revive_nothing` is expected to fail.

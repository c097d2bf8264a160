---
state: bound
---
# Backups of a much smaller fleet can serve old state

New.
Found by the independent check of [another fix](restored-host-revives-an-ended-epoch.md).

## How it showed
A log can serve old state, and confirm commits that are later set aside, if its ward is reverted with its memory to before a reopening, is shown no generation, and reaches only the members that were left out. So it can if three former members are
restored to when the fleet was much smaller, and meet no host that knows better.

Stories in memory show both. In the first, the true commits stay once the hosts meet, and the ward keeps what it wrote and raises `AmalgamCommitsMayBeLost`.

## The cause
[The census](restored-host-revives-an-ended-epoch.md) is taken at a start, and asks the hosts of the asker's map. A machine that is set back does not start, and the two that were only cut off have forgotten nothing. A restored map of
four hosts makes those four the whole fleet.

## The fix
A ward whose [hypervisor shows a generation](hypervisor-generation-was-ignored.md) now stops, and takes the census. For the rest no fix exists. The ward and the two hold the same bits as a majority that is cut off from the fleet while nothing else happens, and promise 2 demands that those go on. The restored hosts hold the same bits as the small fleet after a
power loss. Each pair differs only in what happened to hosts that are out of reach, so no rule can treat them differently. Start restored hosts only in reach of the fleet.

The first half is closed by taking its premise away. `reopen` now [takes the operator's word that the members which it leaves out are off, and shuts them out](../going-on-without-hosts.md). A machine that was off has no marker, so it takes the census.
The second half takes three restored disks, which is beyond [the bound](../../docs/guarantees.md#the-bound-on-bad-disks).

## The two histories
At time T the whole fleet is {0, 1, 2, 3}.

| | A: a power loss | B: the loss |
| --- | --- | --- |
| at T | all four lose power | host 3 loses power, and the directories of 0 to 2 are copied |
| then | nothing runs | hosts 4 to 7 are added, three take the guardians' seats, and a transaction commits |
| a month later | all four boot | the copies are put back, and the four boot out of reach of the others |

The four hold the same bytes in both, and none has an address or a name of any later host. In A they are all the hosts that exist, with sound disks, so they must open.

## The bound
Bad disks are counted among the past and present replicas of a log, and this takes three. That harmless history has nothing in doubt, so a group could abort all new work in it and still keep the second promise. [A transaction in doubt](three-bad-disks-across-reboots.md#the-argument-with-a-transaction-in-doubt) closes that gap: let its second history also add hosts.

## Tests
`three_backups_from_before_the_fleet_grew_pass_for_the_whole_fleet` plays the bound. `a_ward_that_is_set_back_to_before_a_reopening_commits_nothing_with_members_that_were_off` passes. [A false word](false-word-loses-commits.md) has a test of its own.
`a_ward_that_is_set_back_to_before_a_reopening_overwrites_nothing_and_keeps_what_it_wrote` passes. So does
`backups_from_between_a_reopening_and_its_first_entry_revive_nothing`, which was a third way.

## An independent check
By reading, both proofs hold: in each pair the hosts in reach hold the same bits and hear the same messages, and promise 2 demands progress in one of the two.

Nor would it help to notice [restored files](three-bad-disks-across-reboots.md#restored-files).

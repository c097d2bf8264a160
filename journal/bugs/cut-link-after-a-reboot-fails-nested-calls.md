---
state: fixed
---
# After a reboot, nested calls fail for as long as the link between their birth host and their last host is cut

Found by an independent check.

Kind: hang or crash (work that could commit is refused without end). The fix that keeps uncompared hosts out of one transaction caused it: the build before it commits.

## The promise
Work goes on whichever links are cut, as long as its own calls get through and each group has a majority. A host that cannot compare its log with another is helped by one that reaches both.

## How it shows
1. Six hosts run, with stores on hosts 1 and 2. Stop all with SIGTERM, and reboot them.
2. Cut only the link between hosts 0 and 2, as a firewall between an edge host and an inner one does. Start all.
3. An owner on host 0 calls host 1, whose handler calls host 2.

Every try for 20 s aborts with `Failure('host 2 has restarted, and has yet to compare its log with host 0')`. Calls from 0 to 1, and from 1 to 2, commit.
It repeated in 2 of 2 runs, with six hosts and with twelve. With the same cut and a restart without a reboot, the nested call commits.

## The cause
The pair is first noticed at the root, since host 1 sees no ballot of host 0. `Comparison::mediate` (txn/branch/returns.rs) assumes that the noticing host reaches both. Here it is one of the two, so it sends its offer over the cut link, or to itself if its own set names the other.

## The fix
A roll call also goes through a host that has answered, another each time. During the wait [only one question of each round does](comparing-host-holds-up-a-fence.md), since all of them made commits late after a simulated blackout. An offer also goes through the host that has brought the ballot.

## What it costs
Up to twice the messages for each host that stays silent.

## Tests
`a_nested_call_commits_after_a_reboot_although_its_ends_have_no_link`.

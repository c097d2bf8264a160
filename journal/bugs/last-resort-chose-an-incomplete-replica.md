---
state: fixed
id: L2
---
# The last resort chose a replica that was still fetching, and erased the complete ones

L2.
Found by the independent reviews of `7223469`.

## How it showed
Three disks of a group were lost and started empty. `fleet refound` chose one of those over the sound fourth, and most of the data was gone. It also went ahead while three replicas were committing, if one of them was still fetching.

## The cause
Replicas were ranked by where their logs end, which is the same as soon as one has pulled the ledger. And only replicas that had caught up counted towards a majority, although a replica votes before that.

## The fix
- Of equal logs the complete one wins, and an empty replica in a later epoch beats nobody.
- If the longest replica lacks records and any other holds anything, the command refuses, and lists what each has. The operator waits, or chooses with `--from`.
- Nor does it choose an empty replica while a member does not answer, or any replica while a member keeps the files of a damaged log.
- It refuses while a majority has passed the gate, unless none of those has all records, in which case the group is stuck.
- The plan names the gaps, and the members that do not answer. The daemon refuses if it has gaps that the plan did not know of.

## What it costs
An operator may have to wait for a fetch, or to choose. The operator's protocol has new fields.

## Tests
`the_last_resort_keeps_the_complete_replica_beside_those_that_are_still_fetching`, `a_replica_that_votes_while_it_fetches_counts_against_the_last_resort` and
`the_last_resort_does_not_choose_by_itself_among_replicas_that_all_lack_records`. `nor_does_it_choose_an_empty_replica_while_a_member_is_silent` and `logs_that_all_look_damaged_at_once_are_kept_and_can_be_put_back` are for the third rule.
The first reproducers keep every piece.

## An independent check
The first test fails without the ranking, and all three reproducers keep every piece. The one that gives the hosts 0.1 s to start was refused without loss; with `--accept-data-loss` the command now looks a second time after 3 s, as it did for an idle leader (`the_last_resort_looks_again_and_finds_members_that_were_only_starting`). To wait while survivors fetch from each other [did not always help](one-lost-record-stopped-all-fetching.md).

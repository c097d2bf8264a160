---
state: fixed
---
# With five or seven replicas, a machine that was set back could replace a commit

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A ward of five replicas forced a record with two guardians, was reverted to a snapshot with its memory, and forced another in its place with the other two.

## The cause
Two majorities of an odd number may share only the reverted machine.

## The fix
Unless `machines_are_never_set_back`, a group of five or more with an odd number counts as if it had one more seat, which stays vacant (`replica::quorum`). So it takes four of five to elect, commit or confirm, and any two quorums share three replicas.
The gate still goes by majorities, since earlier commits were made by those. To have `init` seat an even number would have left the fleets that exist unsafe. [Three replicas](set-back-with-an-odd-number-of-replicas.md) keep their majority.

## What it costs
Five replicas [bear one dead host and not two](three-of-five-replicas-wait.md), and seven bear two. A force waits for one more guardian. A replica's report has one more optional field, so that `status` counts as the group does.

## Tests
`a_ward_of_five_replicas_that_is_set_back_replaces_no_commit` gives each history every set of guardians. It fails without the fix, and so does `a_learner_takes_three_replicas_of_five_for_no_commit`. With `--defaults` the simulator now sets machines back in groups of five too.

Two tests demanded progress from three of five, and go on doing so under the setting: `followers_do_not_count_the_copy_of_a_leader_that_was_leaving_and_has_lost_its_disk`, whose twin with the defaults demands a wait and its end, and
`beside_a_dead_host_all_other_daemons_may_restart_at_once`, which has a further case with four. With the defaults the simulator's judges owe a decision to four of five, which is weaker than promise 2.

## An independent check
Real fleets of four, five and seven replicas made a commit on a bare majority with bc0829a9, lost power, and started with this build and an empty ward. The larger two had the setting on every second host, and were then reopened beside dead hosts. Nothing was lost, but [`fleet remove` still counted a majority](removal-leaves-three-of-five.md), which is fixed.

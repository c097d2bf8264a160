# The tests that changed with early locks, snapshots and rights

No seed was swapped, and no passing test became an expected failure. The last column is the verdict of somebody who did not write the change.

| change | why | second reader |
| --- | --- | --- |
| The simulator's judges let a plan's last call read and overwrite another's uncommitted write, and abort as `conflict` for it | That is what [early locks](early-locks.md) promise. Other seeds are judged as before | As strict as the new promise allows. But they missed [a taker's scan](bugs/taker-scans-a-mix.md) |
| The mix `--early-locks` no longer multiplies its owners with each replaced machine, **after a seed had panicked** | It had made 18,000 owners | Right. The panic was [a bug of its own](bugs/record-of-a-crowd-outgrows-a-segment.md). The failing seeds were not replayed |
| A snapshot's read counts as hearing of a commit, **after a seed had failed** | Only the snapshot had read that commit | As strict on every host that was not removed. The seed now passes under both judges, so its cause is unconfirmed |
| The simulator allows a refusal at an empty queue | [Stuck holders](stuck-holders.md) | It was too loose. It now also needs a conflicting holder, and an owner that can yield |
| The history checker times a plan's wait for a lock from its admission, **after three runs had failed** | [Until then it waits for no lock](bugs/checker-takes-admission-for-a-lock-wait.md) | As strict: the limit is the same, and other transactions were always judged so |
| The simulator's truth knows of remote owners. If such an owner's machine is reverted, the reasons of its aborts are not judged | [Another birth host](migration.md) | Only a quick reading: the allowances need a remote owner, and the owner's changes need a new mix |
| Three tests expected a second process of one name to give up | It now waits, and takes over | Their replacements are as strict |
| The two fleets of `a_move_to_another_cluster_…` start in turn, **after it had failed** | Each start blocks the test's only thread, so the other's connection timed out | No assertion or limit changed |
| The body of `no_snapshot_is_a_mix_or_stale_while_hosts_fail` became a function that two new tests share | | None |

## Failures on a crowded machine
Two runs of all tests shared 32 cores with other builds, at load averages of 100 to 340. These failed there, and were not changed.

| test | how |
| --- | --- |
| Two in `replay`'s `power_loss`, both times | Over 5 s. So did a build from before these changes, on that machine |
| `compare`, `logs_grow_from_four_replicas_to_six_…`, Python's `test_every_order_counts_exactly_as_its_owner_was_told` | Not traced |
| `inside_one_server_between_two_of_a_host_and_across_hosts` | A host was deposed |
| `work_after_the_response_does_not_commit_in_part` | The veto came before the response, which the test expects 100 ms sooner |
| `a_commit_survives_the_loss_of_all_that_postgres_has_not_forced` | Two of seven further runs on the crowded disk timed out, and none of six in memory. Its check of the data never failed |

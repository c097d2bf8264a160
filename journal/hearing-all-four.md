# A replica of four hears all four: built, but not yet in the product

With four replicas, [a rolled-back or cloned machine beside a bad disk loses a commit](bugs/cloned-machine-beside-a-bad-disk.md). The rule that ends this is checked in the gate's model.
The product's side is in [a patch](hearing-all-four.patch), with its tests, manual and bug files. It was held back only because the full test suites had not run on it. Apply it with `git apply --3way`, and then delete it and this entry.

## The rule
A replica of four that has no proof of its own disk hears all four, takes the best log, and follows the six's rules for forks. Two up-to-date replicas are still enough if the fleet has the word on rollbacks, if both show a VM generation, or if the operator vouches.
They are also enough if the asker has nothing to forget. The patch lists those cases in the bug's file.

The cost is that a host of four which reboots beside a dead one waits, against the second promise. `status` names the wait, and the command that ends it.

## What the model shows
- With the rule, a clone or a rollback is safe beside an old or an empty disk, in either order. Without it, a commit is lost.
- With the rule, any three replicas that are up to date still go on.
- A clone that *boots* changes nobody's generation. So the exception for generations leaves that case open. The patch records it as a bug of its own.

One test of the model asserted the loss: `by_default_a_machine_that_is_cloned_or_set_back_is_not_safe_beside_a_bad_disk`. Its successor, `hearing_all_a_machine_that_is_cloned_or_set_back_is_safe_beside_a_bad_disk`, demands the same loss without the rule, and none with it.

## What was tried
| version | result |
| --- | --- |
| Four go by the count, as six do | It ended the loss, and failed 39 tests of the core. It also holds up the guardians of an added host, which the rule does not need |
| A rule of its own, in which any restart voids all answers | 32 tests failed. One of those was a needless wait: with `disks_are_never_restored`, a founder forgot the answer of a guardian that had died since |
| The same, but answers are voided only where a rollback could matter | This is the patch. The other 31 tests demanded the unsafe opening or relied on it, and now run with generations or the operator's word |

## What has run
| tests | on which version | result |
| --- | --- | --- |
| the core's `stories` and `replicas` | the patch | no failure |
| the simulator | the second | 79 of 139 passed, and none failed. The rest were stopped for lack of time, with most of `seeds` and `failover` |
| `daemon`, `sdk` and `replay`, on an overloaded machine | the second | 698 of 709 passed |

Of those eleven failures, three relied on the unsafe opening, and the patch gives them generations. Two of the three have passed since, and the one in `backup/series.rs` has not been built again.
One came from a variable in the shell. `half_of_those_logs_are_rescued_with_every_commit` failed on a lost list of callers, and passed on a newer base.
The other six measure time or count forces, and were not traced: three in `sdk/costs.rs`, two in `replay/power_loss.rs`, and `a_fleet_with_six_replicas_takes_the_same_changes_under_load`, in which a lock was held for over 5 s.

## What is left
1. Run `scripts/test` on the patch. Any other test that reboots a host of four beside a dead one needs `show_generations` or a vouch.
2. Run `scripts/plant-bugs replication`. The longer wait may hide a planted bug from its test, which then needs generations too.
3. Run the audit's `a_machine_goes_back_beside_an_empty_disk`, which the patch no longer excuses.
4. Have a second reader check the patch's list of changed tests.

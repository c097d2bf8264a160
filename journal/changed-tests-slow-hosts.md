# Changed tests: a host that cannot keep up

| test | change | why |
| --- | --- | --- |
| `a_busy_host_that_is_starved_is_deposed_once_at_most` | no longer expected to fail | [Its bug](bugs/starved-host-is-deposed-again-and-again.md) is fixed. Its load and limit are the same |
| the tests in `overload/tests.rs` | pass `Admission::poll` a further argument, which says that no host has a cutoff | The method takes it |
| `report_wait` in `stalls.rs` | is public | The new stories use it |

## A second reader's verdict
Nothing is weakened, and the first test is stricter.

One further change of the same day is in no list of changed tests. The simulator's judge of disks now allows for [an abandoned learner's entries](bugs/judge-omits-a-learners-entries.md).
That is looser, but only by three times those entries, as for all else that is live, and only on a host that has a learner. The judge was wrong to leave them out.

# The tests that changed when lines began to give way

No seed, workload or limit of a fault test changed. [The design](giving-way.md) changed two constants, and these tests state them.

| test | change | why |
| --- | --- | --- |
| `a_wary_try_waits_in_line_while_the_holder_is_stuck_and_is_invited_when_that_lets_go` | Asks after 9 and 10 turns, where it asked after 4 and 5 | A holder is stuck after 100 ms, and no longer after 50. Both sides of the limit are still checked |
| `the_oldest_wary_try_that_asks_again_by_itself_may_wait_behind_a_stuck_holder` | Begins after 10 turns, not 5 | The same |
| `a_try_that_can_yield_is_wary_while_locks_refuse_over_three_tenths_of_fresh_work` | Was `…_a_twentieth_…`. 119 and 121 refusals for 400 commits, where it had 19 and 21 | Tries are wary from there on, unless timers are late. Both sides are still checked |
| `an_old_retry_in_line_whose_deadline_has_passed_is_looked_at_once_and_then_refused`, and the helpers of the tests of lines | Name the new fields | They assert what they did |

## A second reader's verdict
Nothing is weakened. The two constants are tuning, and no promise states them. The tests still check both sides of each.

The list omits one change, which is stricter: `past_the_limit_of_many_hot_keys_the_cool_ones_keep_twice_their_p99` is no longer expected to fail. Its load and limit are the same.

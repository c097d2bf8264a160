---
state: fixed
---
# A Rust server takes quadratic time when thousands of its handlers go on at once

Found by an independent check.

**How it showed.** A store took 1.8 s of CPU to stop 20,000 waiting handlers. Their roots gave up on the cancelled calls meanwhile.

**Cause.** All handlers run within one tokio task, which may use only 128 channels, timers or semaphores in a turn. After that each is pending, and tokio puts off its wake-up. So `FuturesUnordered` did not see that they were yielding, and polled all that were ready in each turn, of which 128 got on. The first guess was a scan in the lock table, which a profile did not show.

**Fix.** A handler that is pending when the budget is spent wakes itself at once, which ends that turn. To lift the budget would have let one busy handler keep its server from the socket.

**Test.** `handlers_that_can_all_go_on_at_once_are_each_polled_only_a_few_times`.

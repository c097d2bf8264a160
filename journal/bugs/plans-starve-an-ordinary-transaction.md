---
state: fixed
---
# With early locks, plans keep an ordinary transaction from their key

Found by an independent check.

**How it showed.** Beside 48 owners of plans, every try of a `transact` on the same key was refused as `overload` for 15 s.

**Cause.** Last calls are spared the cap on a lock's queue, but counted against it. So the queue never had room for anybody else.

**Fix.** They no longer count. Nor do they get the head start of those who have waited elsewhere, by which a stream of them could have passed an ordinary waiter for 10 s. In the same load the slowest of 354 ordinary transactions took 0.1 s.

**Cost.** Each ordinary writer holds the key until its commit, and now gets its turn. So plans are slower beside many of those.

**Test.** `a_queue_of_plans_neither_turns_an_ordinary_call_away_nor_passes_it`.

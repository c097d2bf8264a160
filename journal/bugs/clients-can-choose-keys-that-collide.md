---
state: fixed
---
# A store's clients can choose keys that make its lock table slow

Found by an independent reading of the code.

**How it showed.** The lock table, and the store's other maps by key, used FxHash without a seed. Keys that collide there are easy to compute, and make each look-up linear.

**Cause.** That hash was chosen for the daemon's own ids, and reused for keys.

**Fix.** Maps by key use the standard library's SipHash, with a random seed. None is ever walked, so the simulator still replays. Ids of transactions keep FxHash, since the daemon draws them.

**Cost.** A slower hash for each look-up of a key. It was not timed.

**Test.** `keys_that_collide_under_the_hash_of_one_map_do_not_under_anothers`.

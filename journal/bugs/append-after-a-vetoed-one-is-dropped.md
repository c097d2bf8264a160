---
state: fixed
---
# With early locks, a write after a vetoed append does nothing, and can crash the store

Found by an independent check.

**How it showed.** After one plan's append to a large value was rejected, the next plans were vetoed without a reason, and their handlers read values that lacked their own writes. When a size was written without its piece, the store panicked.

**Cause.** The vetoed plan gave up the value's lock, and kept separate locks on its size and pieces until its end. `set_reserved` found those taken, marked the transaction as doomed, and let the handler go on.

**Fix.** Pieces take no locks, so none can be left behind. Where another reserved key is taken after all, `set_reserved` returns an abort as `conflict`.

**Test.** `a_vetoed_append_leaves_nothing_in_the_way_of_the_next_append_or_put`, `a_write_to_a_reserved_key_that_another_has_locked_is_an_error`.

---
state: fixed
---
# `amalgam store` is vetoed by a store whose list of callers lacks the admin

Found by an independent check.

**How it showed.** "may not call", although the manual says that admins need no entry to read a store's keys.

**Cause.** The read needed none, but the requests that open its snapshot did.

**Fix.** The caller's daemon names the user in those requests if it may read the store's keys, and refuses a name from anybody else. With a name they need no entry. To spare them the list for all would let a stranger pause the store's writers.

**Cost.** Nothing.

**Tests.** `an_admin_reads_the_keys_of_a_store_that_it_may_not_call`, and `only_who_may_read_a_stores_keys_opens_a_snapshot_as_a_named_user`.

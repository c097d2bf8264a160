---
state: fixed
---
# One large commit beside many snapshots takes gigabytes and seconds

Found by an independent check.

**How it showed.** With 64 snapshots open, a commit of 100,000 keys grew its store by 2 GB, and nobody was answered for 12 s.

**Cause.** Each snapshot got its own copy of every old value, and the limit of 256 MiB was checked only afterwards.

**Fix.** The store reads the old values once, works out each snapshot's new size, and gives up those that would not fit. The others share the bytes.

**Test.** `a_commit_copies_old_values_only_for_the_snapshots_that_then_fit`.

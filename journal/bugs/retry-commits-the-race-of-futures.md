---
state: fixed
---
# The retry of Rust's `transact` commits the lost update that its first try was vetoed for

Found by reading the code, and then played in a test.

**Cause.** The retry makes single calls one by one. Two futures of a `join!` then send read, read, write, write. No calls overlap, and overlap is all that shows [tasks without names](parallel-tasks-race-between-their-calls.md).

**Fix.** A call that has had to wait for its turn says that it is a parallel one. The store then vetoes the retry too.

**Cost.** A retry is also vetoed if, in such calls, a key is read twice and then rightly overwritten twice without a look.

**Test.** `futures_whose_reads_overlap_lose_no_update_in_the_retry_of_transact`.

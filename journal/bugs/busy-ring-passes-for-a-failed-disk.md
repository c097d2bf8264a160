---
state: fixed
---
# One EAGAIN from io_uring stopped the daemon with "the disk failed"

**Found by** an independent check, which compared the code with the kernel's manual and then injected the error.

**How it showed.** The daemon exited, and for that message the runbook has the operator replace a sound disk.

**Cause.** Every error of `io_uring_enter`, and every error in a completion but a full disk, counted as a failed write.

**Fix.** A write that the kernel does not take is submitted again each millisecond. After 200 refusals, or one that is not transient, threads do all forces until the next start.
A write that completes with EAGAIN, EBUSY, EINTR, ENOMEM or ECANCELED is done by a thread.

Two other assumptions are now checked. With kernel pages of another size than 4 KiB, a cached label could share a page with direct writes, so threads do the forces there.
And raft's version is pinned exactly, because `replica/consensus` relies on how it works inside.

**Tests.** `forces_that_the_kernel_does_not_take_are_submitted_again_or_go_to_threads`, `a_write_that_the_kernel_calls_off_goes_to_a_thread_and_one_that_fails_does_not`
and `a_kernel_with_larger_pages_gets_no_direct_writes`. No kernel with larger pages was tried.

**Cost.** None with a sound ring and pages of 4 KiB.

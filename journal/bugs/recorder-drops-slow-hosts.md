---
state: fixed
---
# The recorder aborted the transactions of a slow host, and so broke its cycles for it

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
It hid failures. When a daemon was silent for 0.7 to 0.9 s, `replay`, `bench` and `chaos` closed their connection to it, which aborted everything
that was born there. An overloaded host so lost its load and its cycles before the 3 s or 5 s had run out, and no checker could call it late.

## The cause
The recorder runs on while a host is paused, so it has a watchdog that ends the attempts of such a host. The watchdog could not tell a pause from slowness.

## The fix
It drops a connection only while a `pause` of the trace holds that host. With `--owners-only` the faults come from outside, and the recorder cannot
know of them, so there it also asks the host's machine for a TCP connection. A kernel takes or refuses that however slow the daemon is, so only a machine
that is off, frozen or cut off loses its owners.

## What it costs
Figures of overloaded runs are not comparable with earlier ones, whose hosts were relieved in this way.

## Tests
`the_recorder_aborts_nothing_for_a_host_that_is_merely_slow` stops a daemon for 2 s behind the recorder's back. Its transaction ended as `failure`, and now commits.
`owners_elsewhere_abort_nothing_for_a_host_that_is_merely_slow` does the same with `--owners-only`.

## An independent check
By reading the watchdog for `--owners-only`, a machine that takes or refuses a connection keeps its owners, and any other error counts as silence. It was not run.

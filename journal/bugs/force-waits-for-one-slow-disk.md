---
state: open
kind: delay
---
# A force can wait for its host's one slow disk although the other three replicas are quick

Found when an expected failure was made to play all its cases.

## How it showed
With segments of 8 kB and one disk of 500 ms, a force took 417 to 441 ms in 12 of 128 cases, where 2 ms is usual. In each, the slow disk was the ward's own. It was not tried with segments of the default size.

## The cause
It was not traced. The same test with segments of 256 kB, which meets no segment's end, shows no such wait.

## The fix
None was tried.

## Tests
`no_force_waits_for_one_slow_disk_across_the_ends_of_segments` is expected to fail.

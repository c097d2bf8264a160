---
state: fixed
id: L5
---
# The files of a damaged log were deleted while they were the last copy

L5.
Found by the independent reviews of `7223469`.

## How it showed
They went when the disk was full, before the host had heard of any other copy. They also went once it had caught up with an empty log that the last resort had founded. No command showed that they existed.

## The cause
Room for the rebuild was put before the data, and any catching up was taken for proof that the data was elsewhere.

## The fix
They never give way to make room. They go when the host has been caught up for 3 s and knows of no group that was reopened or founded anew. `amalgam status` and the gauge `amalgam_kept_bytes` show them.

## What it costs
A disk with no room beside the kept files cannot be rebuilt until an operator moves them. In a fleet that has ever had a reopening, only an operator removes them.

## Tests
`a_wreck_goes_once_the_host_has_caught_up_but_not_with_a_log_that_was_founded_anew`. `a_wreck_stays_even_when_the_disk_is_full` replaces a test that demanded the bug. `logs_that_all_look_damaged_at_once_are_kept_and_can_be_put_back` also looks at `status`.

## An independent check
By reading only, beside the first reproducers, which no longer give up a log: no way was found to lose the last copy of a group's log.

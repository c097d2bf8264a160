---
state: fixed
---
# A disk or a service manager that hangs could freeze a whole daemon

Found by reading.

## How it showed
The event loop waited in four places: to open and read each new segment, to write or delete the file `machine`, to list the kept files of a damaged log, and to notify systemd. Meanwhile the host answered nobody, not even `status`.

## The cause
These calls are rare and usually quick, so they were made in place.

## The fix
Each has a thread now. Forces wait in order until their segment is open. While the disk has yet to say that a host is a replacement, its messages and log writes are held back, and its local clients are still answered.

All other calls of the loop were read. The marker stays there: it is written only on a tmpfs, into a page that is reserved. `io_uring_enter` stays too, although a kernel may let it wait on a frozen file system.

## What it costs
The first force in each segment takes two more switches between threads.

## Tests
`a_segment_that_does_not_open_holds_up_only_its_forces` and `a_service_manager_that_does_not_read_holds_no_daemon_up`.
`a_write_of_the_machine_file_that_hangs_holds_up_no_commit` and `a_look_at_the_kept_files_of_a_damaged_log_that_hangs_holds_up_no_commit` hang one call through a preloaded library.
`a_host_that_turns_out_to_be_a_replacement_is_held_until_its_disk_says_so` shows when outputs are to be held back, but no test shows that the loop holds them.

---
state: fixed
---
# Links took a daemon's last open files, and it exited with "the disk failed"

**Found by** an independent check of the system's limits.

**How it showed.** A daemon with a limit of 96 open files called 59 other hosts. Its log could then not open a segment.

**Cause.** Only local connections were held to a share of the limit. And the log took every error of `open` for a failed disk, whose remedy is to empty `log/`.

**Fix.** `open_files.rs` divides the limit. A daemon refuses to start without room for a link to each host. No socket is accepted or dialled once it would take one of
the last 32 numbers, and idle strangers give way within the links' share. If files or memory run out all the same, the log waits, as for a disk that hangs.

**Tests.** `idle_connections_to_the_peers_port_leave_the_log_some_open_files`, and those in `open_files.rs`.

**Cost.** Three more system calls for each attempt to accept or dial. A daemon whose hard limit is below the number of hosts plus 96 no longer starts.

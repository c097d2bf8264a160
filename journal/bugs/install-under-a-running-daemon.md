---
state: fixed
id: L15
---
# `amalgam-install-host` moved the log of a daemon that was running

L15.
Found by the independent reviews of `7223469`.

## How it showed
Hosts that had been started by hand were installed without being stopped. They went on committing to deleted files, and the installed hosts lacked those commits.

## The cause
The script copied and deleted the directory without asking whether it was in use.

## The fix
It takes the lock that a daemon holds on `log/`, refuses if it cannot, and keeps it until the directory is gone. It also refuses a config whose log is
elsewhere, since it would have left that log behind and pointed the host at an empty one.

## Tests
`a_host_is_installed_only_once_its_daemon_has_stopped` and `a_host_is_not_installed_without_a_log_that_is_elsewhere`. The first reproducer is now refused.

## An independent check
The first reproducer was run again, and passes. By reading, the script's lock is the daemon's own, also where `log` is a link.

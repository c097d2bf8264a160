---
state: fixed
---
# `amalgam-install-host` and `amalgam-container install` exit with 0 but leave a host that cannot start, if its config is valid but spelled another way

Found by an independent check.

**Kind:** other.

**Promise:** exit status 0 means that the command did what it says, and a config that a daemon accepts can be installed.

**Steps:** edit `amalgam.toml` before the install. With an indented `authority =`, with `key = 'host.key'` or with `socket="socket"`, the package's script exits with 0 and deletes the source. The daemon then looks in `/etc/amalgam`, and does not start. With CRLF line ends, or a space after `log = "log"`, the script refuses with the false reason that the log is elsewhere. If `log` is a link to another disk, that directory does not get the daemon's user, and the daemon cannot open it. The container's script puts its `metrics` line before a byte order mark, exits with 0, and the daemon refuses line 2. No data is lost.

**Repeated:** 2 of 2 runs, and the link and the space once. **Control:** unedited configs start.

**Cause, from reading:** both scripts match and rewrite TOML with `grep` and `sed`, and neither checks the result.

**The fix:** both scripts take any spacing, either kind of quotes, CRLF and a byte order mark. They refuse, before they install anything, if they cannot find a line that they must rewrite. A log behind a link gets the daemon's user.

**What it costs:** nothing.

**Test:** `a_config_is_installed_however_an_editor_has_spelled_it`. The owner of a linked log has no test, since that needs root.

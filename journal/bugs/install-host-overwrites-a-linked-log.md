---
state: fixed
---
# If `/var/lib/amalgam` is a link, `amalgam-install-host` overwrites the log that is there

Found by an independent check.

**Kind:** loses data, on one disk for each time that it is run. It takes a rare setup, and an operator's slip that the script means to refuse.

**Promise:** `amalgam-install-host` moves a host's directory into place, and nothing in the package deletes data. The script refuses a state directory that is not empty.

**Steps:** `/var/lib/amalgam` is a symbolic link to a data disk. Install a host. Delete its config, as when the system is installed anew. Then install a directory from `amalgam restore`. The script exits with 0, overwrites the old log's first segment, keeps its others, and deletes the source. `amalgam log verify` calls the mix unusable, so both the old and the new log are spoiled. Even the first install leaves the files owned by root and private, where the user `amalgam` cannot read them.

**Repeated:** 3 of 3 runs. **Control:** with a plain directory, the files belong to `amalgam`, and the second install is refused and changes nothing.

**Cause:** in `deploy/amalgam-install-host`, neither `find "$state"` nor `chown -R` follows a link that is given as the argument. The check for emptiness then sees nothing.

**The fix:** both commands get the path with a slash at its end, and so follow the link.

**What it costs:** nothing.

**Test:** `a_host_is_not_installed_over_a_state_directory_behind_a_link`.

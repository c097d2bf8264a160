---
state: fixed
---
# A cut of the previous release cannot be restored if one config has a limit of 0, although `backup verify` calls it intact

Found by an independent check.

**Kind:** other.

**Promise:** a cut for which `backup` has exited with 0 restores whole, `verify` reads all that a restore would, and backups keep their format across this upgrade.

**Steps:** under the previous release, host 1 runs with `limits.user.waits = 0`, commits, and is backed up. This release's `backup verify` says "intact". `restore` exits with 1 on that line of a piece, which cannot be edited, since it has a checksum. `--configs` with mended files changes nothing. So only the previous binary restores the cuts from before the upgrade.

**Repeated:** 4 of 4 runs. **Control:** with a limit of 1 it is restored.

**Cause, from reading:** `Remains::options` (`crates/daemon/src/setup/rescue.rs`) takes the cut's config if it exists, and fails if this release refuses it. `--configs` is used only for one that is missing. `Cut::verify` checks the configs' checksums, but does not parse them.

**The fix:** `restore` and `rescue` make such a limit 1, and say so. `verify` reads each config as they do.

**What it costs:** nothing.

**Test:** `a_limit_of_zero_in_a_config_of_the_previous_release_stops_no_new_cluster`, through `rescue`, which shares that code.

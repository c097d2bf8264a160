---
state: fixed
---
# While one host's disk hangs, no backup of the cluster can be taken

Found by an independent check.

**Kind:** other: a broken promise, with an ordinary fault.

**Promise:** a fault during a backup leads to a new cut. There is no cut only while a log has no majority, or a running host cannot be reached.

**Steps:** the device under host 1's log hangs. The host goes on committing on its guardians, and answers the operator. `amalgam backup` tries until its timeout, and fails with "host 1 ... is silent". Under `--every` that ends the series.

**Repeated:** 6 of 7 runs. **Control:** with a sound disk, the cut is taken.

**Cause, from reading:** `Backup::arm` (`crates/daemon/src/operator/backup/mod.rs`) always takes an open host's log from that host. `ReadRecords` then waits for the hung disk (`read_pinned` in `crates/core/src/replica/pins.rs`), and each new attempt asks the same host, although three guardians have the records. A full disk has the same effect at another step, so room for the `Cut` record would not mend this.

**The fix:** if a host gives no records, the command reads them from any replica whose log reaches the cut.

**What it costs:** each such cut waits 3 s for the host first. That replica keeps nothing for the backup, so a checkpoint there spoils the attempt.

**Test:** `a_guardian_supplies_the_records_of_a_cut_only_if_its_log_reaches_that`. `a_backup_is_taken_beside_a_disk_that_hangs` shows the command's part.

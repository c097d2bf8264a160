---
state: fixed
---
# A machine vouched for its old state although its hypervisor had shown that it was set back

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A machine was reverted together with its marker, and another disk of its group was empty. With a replica that had missed a commit they went on without the host that had it.

## The cause
All that the daemon knew of its past was in the machine's image, and went back with it.

## The fix
The daemon reads the count of generations in `/dev/vmclock0`, after each turn and before any of its outputs (`daemon/generation.rs`). If that has changed, it stops. The count is kept with the marker, so
the next start drops the marker and counts as a replacement: it must hear every member, and takes the census. The package lets the daemon read the device.

The older VM generation id is of no use here. Linux feeds it to its random numbers and shows it in no file. Its uevent was taken out again, and would come only after the machine had run on.
So where there is no VMClock device, [a replica of four that has no proof of its disk hears all the others](cloned-machine-beside-a-bad-disk.md).

## What it costs
One system call in each turn, where the device exists. That was not measured. A machine that is merely saved and resumed once restarts its daemon too, and waits for all members of its groups.

## Tests
`a_machine_that_goes_back_with_its_marker_to_another_generation_vouches_for_no_empty_disk` and `a_daemon_stops_once_the_hypervisor_shows_another_generation` run real daemons, but **with a plain file for the
device**, laid out as Linux's header has it. No real device, revert or packaged unit was tried.

## An independent check
The magic, both offsets and the flag agree with two other published copies of Linux 7.0's layout. `systemd-analyze verify` accepts the unit's new lines, and by reading, neither can fail for want of the device. The unit was not run.

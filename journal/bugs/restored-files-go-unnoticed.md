---
state: open
kind: wrong answer
---
# Three logs of a group whose files are restored from backups lose a commit unnoticed, if their machines have rebooted

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A start does not look at the identity of its files. Restored files have new inodes, so this likeliest form of [three old disks](three-bad-disks-across-reboots.md) could be noticed, unlike a restored image. That was dropped only because a planned copy would then need an operator.

## Tests
`three_old_disks_whose_machines_have_rebooted_pass_for_a_power_loss` plays the loss, in a world whose files have no identity. `three_logs_whose_files_were_restored_do_not_open_without_the_commit` is expected to fail, on real files.

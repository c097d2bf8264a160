---
state: fixed
---
# Three logs of a group whose files were restored from backups lost a commit unnoticed, if their machines had rebooted

Found by an independent reading of the manual and the journal, where it stood without a file.

## How it showed
Hosts 0 to 2 committed while host 3 was down, and then got their earlier `log/` back. The group opened without the commit.

## The cause
A start did not look at the identity of its files, so this likeliest form of [three old disks](three-bad-disks-across-reboots.md) passed for a power loss.

## The fix
`log/identity` holds the change time of `log/cluster`, which no copy can keep. Inodes would not do: a copy may be written over the original, or be given its number again. A segment that was modified before it was made gives away `rsync`, which skips both of those files.
A replica tells its group that its files are copies. If copies, together with logs that are lost, behind or silent, make a majority, the group waits for the operator. That holds for six replicas too. The files become the originals once all replicas of the host are up to date.

A group in which no original is left opens as before. That is [the manual's way](../../docs/recovery.md#restoring-a-whole-cluster) to take a cluster back in time, and nobody can then expect a later commit.

## What it costs
Whoever moves the logs of a majority of a group at once, but not all of them, must vouch once. So must whoever runs `chown -R` on those logs and then reboots them together. A start looks at the times of each segment. The main path is unchanged.

An independent check found two more such waits on real processes:
- **`chmod -R` or `chown -R` under running daemons counts as a copy until each one's next start,** however late that is. If only a few of them restart before a power loss, the cluster then stays closed, with four replicas or six.
- **A whole cluster that is restored from the middle of its upgrade waits,** since the log of a host that still ran 0.4.0 counts as an original.

Both stay. A start cannot tell the first from files that were written over, or the second from a laggard beside three old logs.

## What is not noticed
An image or a snapshot of the file system, a copy from before this release first started, and segments that are written over in place while `log/cluster` is left alone. Those remain [the bound](three-bad-disks-across-reboots.md).

## Tests
`three_logs_whose_files_were_restored_do_not_open_without_the_commit`, `a_majority_of_logs_that_were_moved_opens_on_the_operators_word_and_only_needs_it_once` and `files_that_are_put_back_are_noticed_however_they_were_copied`.

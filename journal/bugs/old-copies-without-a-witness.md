# Hosts that are restored from old copies serve without some commits, if no host in reach has seen those

Found by an independent reading. Open.

## How it showed
A whole copyset is put back to an earlier copy while the other hosts are down, and the operator vouches that no disk was restored. It serves its old data.
A false word to `reopen` or `refound`, or a false `disks_are_never_restored`, loses commits in the same way.

## The cause
The disks in reach hold the same bytes as after a power loss at the time of the copy, and then they must serve. Only another host's log can tell the two apart, and only for commits that it has seen.

## What was tried
No fix exists where there is no witness. The commands now check one more part of the operator's word: a host that refuses their orders no longer passes for off or dead.
Hosts could wait for the whole fleet before they serve, but then one dead host would keep all others closed after a power loss.

## Tests
`a_restored_group_notices_the_loss_of_a_commit_that_no_other_host_has_seen` is expected to fail.

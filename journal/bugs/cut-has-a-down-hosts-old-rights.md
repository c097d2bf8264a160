---
state: fixed
---
# A cut gave a host that was down the config of the last command, and not the one that it ran with

Found by an independent check, on real processes.

## How it showed
A list that was added between two backups was missing after the restore. A rescue lost it in the same way if the host's own directory was gone.

## The cause
Only `fleet replace` asked the guardians.

## The fix
All ask them, through [one function](../one-source-for-a-hosts-config.md). A host whose config nobody knows is closed. A running host is also asked what it has loaded, and a cut keeps each list that its file has lost since.

## What it costs
An operator must open such a host by hand. Each cut asks each host one more question.

## Tests
`a_cut_has_the_list_that_a_host_which_is_down_has_last_loaded`, `a_cut_has_a_list_that_is_in_force_although_the_hosts_file_has_lost_it` and `a_rescued_host_has_the_list_that_its_guardians_keep_or_else_is_closed`.

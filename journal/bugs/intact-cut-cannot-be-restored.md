---
state: fixed
---
# A cut from a read-only directory had no configs

Found by an independent check.

## How it showed
`backup` and `verify` succeeded, and `restore` refused.

## The cause
The cut took the configs from the operator's copies, which could not be written.

## The fix
It takes the text that the hosts have sent. If a running host sends none that is valid, the command exits with 1. For older cuts, `verify` says that configs are missing, and `restore` takes `--configs`.

## What it costs
Nothing.

## Tests
`a_cut_has_the_hosts_configs_although_the_operators_directory_takes_no_copies` and `a_backup_fails_if_a_running_host_has_no_usable_config`.

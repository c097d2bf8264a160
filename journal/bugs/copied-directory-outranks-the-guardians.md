---
state: fixed
---
# `fleet replace` dropped a list of callers if the operator's directory had been copied

Found by an independent check, on real processes.

## How it showed
After `cp -r`, the replacement got an old config with no list, and a stranger wrote.

## The cause
The newest file won, and copying gives a file a new time.

## The fix
No file's time counts. See [one function](../one-source-for-a-hosts-config.md).

## What it costs
An edit that the host never loaded is not carried over, but for a new list. `--config` supplies it.

## Tests
`a_replacement_has_the_list_although_an_old_copy_of_its_config_looks_newer`.

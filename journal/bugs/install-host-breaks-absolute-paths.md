---
state: fixed
---
# `amalgam-install-host` broke full paths in a config

Found by an independent check.

## How it showed
The daemon could not read its key.

## The cause
Each path got the prefix.

## The fix
Full paths stay. One that leads into the directory which is moved is refused.

## What it costs
Nothing.

## Tests
`a_file_that_the_config_names_by_its_full_path_is_still_found_once_the_host_is_installed`.

---
state: fixed
---
# Every user of a machine could read the installed config, with its collector's password

Suspected by an independent check, from reading.

## How it showed
`/etc/amalgam/amalgam.toml` had the mode 644, and its `traces` URL may have a password.

## The cause
`amalgam-install-host` wrote it with the usual mask.

## The fix
It belongs to root and the daemon's group, with the mode 640.

## What it costs
A host that is installed already keeps its mode.

## Tests
`a_host_is_installed_only_once_its_daemon_has_stopped` checks the mode.

---
state: fixed
---
# `fleet replace` missed an edit that only the dead host's config had, if no `fleet` command had run since

Found by an independent reading.

## The cause
Only that machine and the operator's copy held a config.

## The fix
A daemon sends its guardians the config that it has loaded, at each start and reload, and they store it. `replace` takes that unless the operator's copy is later. A config grants rights, so two guardians must agree, or else the command stops and shows the file. Daemons of 0.2.0 neither send nor keep one.

## What it costs
One small file on each guardian, written off the event loop. Guardians can read any secret in the config, as they can all the host's data.

## Tests
`a_replacement_has_an_edit_that_no_command_has_seen` and `a_replacement_has_an_edit_that_was_only_reloaded_although_its_guardians_have_restarted`.

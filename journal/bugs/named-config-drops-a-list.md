---
state: fixed
---
# `fleet replace --config` dropped the host's list of callers

Found by an independent check, on real processes.

## How it showed
`replace` refused to guess a config, and pointed to the operator's copies. The copy that the operator then named was older than the list. A user who had been vetoed read the service on the new machine.

## The cause
A named file was taken as it was, and nobody asked the guardians.

## The fix
The file is held against the config that the host last loaded, or else the operator's copies. It gets each list that it lacks, and a list that both have admits only whom both admit. The command names what it has changed.

## What it costs
To widen or delete a list, the operator must edit the new config after the command.

## Tests
`a_replacement_keeps_its_list_whatever_file_the_operator_names`.

---
state: fixed
---
# `fleet show` said "All is well" of a growth that had stopped halfway

Found by an independent check.

## How it showed
The help had promised that a change goes on after the timeout.

## The cause
The command orders each step.

## The fix
`show` says that `grow` must be run again, and so does the help.

## What it costs
Nothing.

## Tests
`show_says_so_while_a_growth_is_unfinished`.

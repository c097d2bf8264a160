---
state: fixed
---
# `amalgam-install-host` left a dangling link in the place of the log

New.

Found by an independent tester of the operator's tools, and confirmed by its fixer with the script itself.

## How it showed
If `log` was a relative link to another disk, or an absolute one into the host's own directory, the script exited with 0 and the installed `log` led nowhere. The files were still there.

## The cause
`cp -R` copies a link as it is written, but the copy is in another place, and the source is deleted.

## The fix
Each link of the copy is made to lead where its original did, or to the copy of that if it was inside the directory.

## What it costs
Links become absolute and direct.

## Tests
`a_log_behind_a_link_is_still_there_once_the_host_is_installed`.

## An independent check
With the script itself, its places moved, and a real daemon that then read back a commit. Fourteen layouts passed: relative, absolute and chained links, odd names, and links for the key, the config and the source. A log that dangled already was refused.
One contrived layout fails: if a file of a log on another disk is itself a link back into the source, it is deleted with that. The daemon refused a linked segment anyway.

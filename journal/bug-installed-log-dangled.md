# `amalgam-install-host` left a dangling link in the place of the log

New. Fixed.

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

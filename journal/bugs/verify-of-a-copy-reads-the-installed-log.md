---
state: fixed
---
# `log verify` of a copy of a packaged host judged the machine's own log

Found by an independent check, on real processes.

## How it showed
A copy whose files were empty was called sound.

## The cause
The package's config has full paths, and only `rescue` looked for those in the copy.

## The fix
`log verify` and `log dump` do so too, for a directory that has a host's own files.

## What it costs
Nothing.

## Tests
`a_copy_of_an_installed_host_is_verified_and_not_the_installed_one`.

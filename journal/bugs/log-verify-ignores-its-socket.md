---
state: fixed
---
# `log verify --socket` checked another log

Found by an independent check.

## How it showed
It called a damaged log sound.

## The cause
Only `--dir` chose the config. `log dump` and `$AMALGAM_SOCKET` had the same fault.

## The fix
It takes the config that names this socket, beside it or in `/etc/amalgam`, or refuses.

## What it costs
Nothing.

## Tests
`log_verify_checks_the_log_of_the_socket_that_it_is_given`.

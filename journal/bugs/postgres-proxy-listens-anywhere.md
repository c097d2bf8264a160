---
state: fixed
---
# The proxy listened on any address, although it has no TLS

Found by an independent check.

## The cause
It lacked the gateway's check.

## The fix
An address that is not loopback needs `--allow-remote`.

## What it costs
Such a command needs the flag.

## Tests
`the_proxy_listens_beyond_loopback_only_if_it_is_told_to`.

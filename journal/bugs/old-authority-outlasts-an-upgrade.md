# An old authority's key stays good while a host is down, if daemons of 0.2.0 run or that host's certificate is unknown

Found by reading our own design. Open.

## The cause
The authority is retired only if [that host's certificate can be spared](stolen-authority-stays-trusted.md). `rotate` and `fleet show` say when it is not. Replacing or removing the host lets a fleet of this release go on.

## What was tried
Retiring it regardless [locked sound hosts out](rotate-locks-out-a-host-that-is-down.md).

## Tests
`a_rotation_ends_the_old_key_whatever_it_knows_of_a_silent_host` is expected to fail.

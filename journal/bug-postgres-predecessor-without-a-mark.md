# A service that was followed under an earlier version, or from another cluster, takes its database back if that is restored to before the move

New. Open.

## How it showed
A PostgreSQL service moved under an earlier version, or to another cluster, and its former name was not retired, although the refusal said to. If the database is then restored to before the move and the former service is started again, its reads miss the successor's commits.

## The cause
Only [a mark in its own log](bug-postgres-predecessor-on-an-old-disk.md) can tell a service of a move that its database no longer shows. Earlier versions wrote none, and none reaches another cluster.

## The fix
The former service cannot find out by itself. Its log and its database are, byte for byte, those of a service that nobody followed, and that one must start. Only the successor knows better. It may be in another cluster, or never run again, so no fix covers every case.

Within one cluster, a successor could mark at its first start under this version every service whose rows it finds in the database. That was not built. A mark names a host and a service, so it would also stop one that has since been given the retired name, as the operator was told to allow.
And the upgrade of a service that is well would wait for hosts that are down, and need `access.successors`. So retire the former name with `amalgam retire`.

## Tests
`nor_if_its_database_has_since_gone_back_to_before_that` is expected to fail.

# A service that was followed under an earlier version, or from another cluster, takes its database back if that is restored to before the move

New. Open.
Found by the independent check of [another fix](postgres-predecessor-on-an-old-disk.md).

## How it showed
A PostgreSQL service moved under an earlier version, or to another cluster, and its former name was not retired, although the refusal said to. If the database is then restored to before the move and the former service is started again, its reads miss the successor's commits.

## The cause
Only [a mark in its own log](postgres-predecessor-on-an-old-disk.md) can tell a service of a move that its database no longer shows. Earlier versions wrote none, and none reaches another cluster.

## The fix
The former service cannot find out by itself. Its log and its database are, byte for byte, those of a service that nobody followed, and that one must start. Only the successor knows better, and it now
[leaves the mark late](postgres-successor-left-no-mark.md). No fix is possible for what is left:
- The successor is in another cluster, or has not run under this version with the former host in reach and the right to mark. Then nothing that it knows gets to the former service.
- The former service ran only under the first version, which left no rows. Then the successor does not know of it either. To mark all who have a database of the same origin would stop every service whose server was cloned from one image.

So retire the former name with `amalgam retire`.

## Tests
`nor_if_its_database_has_since_gone_back_to_before_that` is expected to fail. Its successor never runs again.

# A database that goes back to before its last service came is taken as it is by another service

New. Open.

## How it showed
If a database is restored to a time before any service had started on it, and a service on another host is then given it, reads miss acknowledged commits.
The same holds for an earlier service that is started again, on a database from before its successor came. The service that made those commits refuses such a database.

## The cause
Such a database is, byte for byte, one that the last service never had. Only that service's log knows better, and nothing leads to it.

## The fix
[A name in the database](bug-postgres-successor-on-an-old-disk.md) was built, and cannot help here. Left to try: each host's log names its services' databases, and a service that finds no name asks a replica of every log. That would still miss a log that was dissolved, and would take every clone of one image for the same database. Or the operator gives a word at every service's first start.

## Tests
`nor_if_the_disk_is_from_before_any_service` is expected to fail.

# A service that is new to a database cannot tell that it is on an old disk

New. Open.

## How it showed
If a PostgreSQL service moves to another host, and its database is put back to an earlier state before the new service has committed there, reads miss acknowledged commits.
By reading, the same holds for a service that stays with a former primary while a second one is started on the promoted standby.

## The cause
What a database [must have](bug-postgres-old-disk.md) is kept in the log of the service's host. A successor has a new log, and nothing links it to the old one. The database cannot be the witness, since it is what went back.

## The fix
None was built. It takes a record for each database that outlives a host and that a successor can find, or a way to move a service's log to another host.

## Tests
`nor_does_it_through_a_service_that_has_moved_to_another_host` is expected to fail.

---
state: fixed
id: L9
---
# After a failover to a synchronous standby, the janitor rolled back an acknowledged commit

L9.
Found by the independent reviews of `7223469`.

## How it showed
The standby had the `PREPARE`, and was cut off before the `COMMIT PREPARED`. A restart of the daemon, or a statement timeout, ended the primary's wait for it.
When the standby was promoted, the entry was prepared again, and the janitor rolled it back.

## The cause
The service forgot a promise as soon as the primary no longer listed it. An entry without a promise was taken for aborted.

## The fix
A commit is now remembered until a later one stands for it. Each writer adds a row to `public.amalgam_commits` as it votes, with a floor below which all promises had been
kept. A database that has that row has those commits too. The last commits stay in the log, through any checkpoints, and one that is found prepared is committed again.
The janitor rolls back only after it has seen, on the same connection, that the database has every commit that it remembers.

A sibling: PostgreSQL reports success for a `PREPARE` whose wait for the standby was cancelled. Its warning now closes the connection, so that no vote rests on it.

## What it costs
A table in the database, which the service must be allowed to create or be given. An `INSERT` for each writer, in the round trip of its `PREPARE`, and one `DELETE` a second.
A second connection for the adapter itself. The service's records have a new form. Older ones are still read, but an older adapter cannot read the new.

## Tests
`a_commit_survives_a_failover_to_a_synchronous_standby` is the first reproducer, and passes for both triggers. Also `a_commit_that_an_old_disk_has_prepared_is_committed_again` and
`a_vote_that_no_standby_has_is_not_cast`. `the_commits_of_the_first_version_are_finished_and_not_missed` reads the older records.

## An independent check
Tests found that [a former primary that lives on](postgres-former-primary.md) was still read from, and that [the warning could be turned off](postgres-silent-standby.md). Both are fixed. By reading, the floors are sound.

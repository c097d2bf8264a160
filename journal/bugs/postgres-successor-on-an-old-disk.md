---
state: fixed
---
# A service that was new to a database could not tell that it was on an old disk

New.
Found by the independent check of [another fix](postgres-old-disk.md).

## How it showed
A PostgreSQL service moved to another host, and its database was put back to an earlier state before the new service had committed there. Reads missed acknowledged commits.
A second service could also start on a promoted standby, while the first stayed with the former primary.

## The cause
What a database [must have](postgres-old-disk.md) is kept in the log of the service's host. A successor has a new log, and took the database as it found it.

## The fix
Each service leaves a row with its name in `amalgam_commits` before it serves. One that finds another's name refuses to start, until an operator vouches with `Database::taken_over_from`. The error says how to make sure: run the earlier service once more, since it checks.
The successor then logs its own row like a commit, so the database cannot go back to before that word, and leaves a row that keeps its predecessors out.

The successor does not read the earlier log by itself, which may be gone, or in another cluster. It only [has it marked](postgres-predecessor-on-an-old-disk.md).
[A database with no trace of its last service](postgres-restored-to-before-any-service.md) needs a word of its own.

## What it costs
To move a service now takes the operator's word, once. A successor that began under an earlier version and has never committed is asked for it at its upgrade. A first start takes one more commit in PostgreSQL.

## Tests
`nor_does_it_through_a_service_that_has_moved_to_another_host`, `nor_after_a_move_that_was_vouched_for`, `a_service_that_was_followed_by_another_does_not_just_come_back` and `a_promoted_standby_takes_no_second_service_while_the_first_stays_with_the_primary`.
The tests that hand a database to a new service now also give that word, and are otherwise as they were: `a_service_that_moves_off_a_removed_host_does_not_pass_over_its_commits`,
`an_unfit_or_strange_database_is_refused_with_advice`, `work_that_comes_by_a_token_keeps_the_same_rules`, and those of `http.rs`.

## An independent check
[Its two exceptions](postgres-former-service-needs-no-word.md) each let a former service back in without a word, and are gone. A service was then moved under the previous version, with real processes, and
daemons and services were upgraded: the successor went on with every commit, and the first was refused. From the first version the successor went on too. The changed tests only add the word.

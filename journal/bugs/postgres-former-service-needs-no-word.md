---
state: fixed
---
# A service that was retired, or followed under an earlier version, took its database back unasked

New.
Found by the independent check of [another fix](postgres-successor-on-an-old-disk.md).

## How it showed
A service had moved to another host under an earlier version. Started again at its first host, it took the database and shut its successor out. A name that was retired did the same with a database that showed it as the last.
Neither could know whether that database lacked commits.

## The cause
[The operator's word](postgres-successor-on-an-old-disk.md) had two exceptions. Any service that had ever voted passed for the latest, where no heir was named. And `amalgam retire` passed for that word, though it says nothing of the database.

## The fix
Both are gone. Where no other service is named as the heir, the latest row of `amalgam_commits` says whose the database is.

## What it costs
A retired name needs `Database::taken_over_from` once.

## Tests
`nor_does_one_that_was_followed_under_an_earlier_version` and `nor_through_a_service_whose_name_was_retired`; `one_that_took_over_under_an_earlier_version_needs_no_word` guards the upgrade.
`a_retired_name_can_be_used_again` now gives that word. `the_commits_of_the_first_version_are_finished_and_not_missed` first deletes the row of the service that set it up, which no database of that version has. Their judges are as they were.

## An independent check
The order by age [failed once one transaction had written all rows](postgres-dump-hides-the-last-service.md), which is fixed. By reading, a service that has a vote prepared rightly skips the check, since no other can have started
meanwhile, and the two changed tests differ only in their setup.

---
state: fixed
---
# A successor that had moved under an earlier version never marked its predecessor's log

New.

A successor now [has the log marked before it serves](postgres-predecessor-without-a-mark.md), which replaced the fix below.

Found by its fixer, by reading. It is the part of [a move that left no mark](postgres-predecessor-without-a-mark.md) that can be mended.

## How it showed
A PostgreSQL service moved within its cluster under an earlier version, its former name was not retired, and it was upgraded. The database was then restored to before the move, and the former service was started again. Its reads missed the successor's commits.

## The cause
[A mark](postgres-predecessor-on-an-old-disk.md) was left only at the start that took the database over.

## The fix
A service marks the log of every other whose rows it finds in its database (`postgres/predecessors.rs`). It does so beside its work, and asks again until each host has answered that it is done. Its own log notes that.

Such a mark has a *subject*: the other's identity plus the floor of its last commit in that database. Whoever finds it heeds it only if the identity is its own, and its database has no later commit.
So it stops neither a service that was given the retired name, nor one that has gone on with a database of which the other has only a copy.

## What it costs
- `Follow` and `Mark` gain a subject, and `Attached` says that the daemon knows of it. An earlier daemon is never led to write a mark without one. The subject is the sequence in the mark's transaction, so the log's format stays.
- A service that has moved asks its former host up to twice a minute, for as long as the former name is held there or is unknown. No start waits for that.
- It needs `access.successors` if it has a user of its own. Without that it warns, and serves.
- A service that has committed nothing since its database was copied for another needs a word once. Nothing tells that from a move and a restore.

## Tests
`but_it_stays_out_once_its_successor_has_run_under_this_version` reads the old value if the mark is not heeded. `a_late_mark_does_not_stop_a_service_that_was_given_the_retired_name` and
`nor_one_that_has_committed_since_its_database_was_copied` fail if every mark is. And the story `a_mark_with_a_subject_does_not_stand_for_one_with_another`.

## An independent check
On real processes, a service was moved under the last version without marks, its successor was upgraded, and the database was restored to before the move. The former service refused to start, twice in a row.
So it did if it had never committed, had restarted, or had been followed twice, if its host was down during the upgrade, and if all daemons restarted. With the version before the fix it served the old value.
A service that was moved back restarted without a further word. Nothing was found. A retired name and a copied database were only read.

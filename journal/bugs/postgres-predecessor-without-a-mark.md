---
state: fixed
---
# A service that was followed under an earlier version, or from another cluster, took its database back if that was restored to before the move

New.
Found by the independent check of [another fix](postgres-predecessor-on-an-old-disk.md).

## How it showed
A PostgreSQL service moved under an earlier version, or to another cluster, and its former name was not retired, although the refusal said to. The database was then restored to before the move and the former service was started again. Its reads missed the successor's commits.

## The cause
Only [a mark in its own log](postgres-predecessor-on-an-old-disk.md) can tell a service of a move that its database no longer shows. Earlier versions wrote none, and none reaches another cluster.
We first called this impossible to fix, because the former service's log and database equal those of a service that nobody followed. That is true, but it was we who allowed a move without a mark.

## The fix
Each way into that state is refused.

| the move | now |
| --- | --- |
| to another cluster | The word `:elsewhere` is gone. The former service calls `release`, which forces a record that keeps it from ever starting, and then writes the row `gone:IDENTITY`. The successor waits for that row |
| was made by an earlier version, and the former service is upgraded | Its log has the earlier header, so it refuses to start until its program says `adopted_by` for that very host |
| was made by an earlier version, and the successor is upgraded | It has every former service marked before it serves. That replaces the [late marks](postgres-successor-left-no-mark.md) and `predecessors.rs` |
| is tried by an earlier version now | A constraint on `amalgam_commits` refuses rows with the earlier kind of name, so it commits nothing |

We weighed a new word for every upgraded service. It would have stopped each program that follows the last version's guide, though that version always left marks. `adopted_by` came in the same version as the marks, so a program that says it, or a log that has a `told` record, needs nothing more.

## What it costs
A service that last ran under a version without marks needs `adopted_by` once. An upgraded successor that never reached its predecessor's host waits for it.

An operator can still say what is false: with `adopted_by`, or by writing the `gone` row by hand, which a destroyed cluster and a copied database both need. The first version keeps no table, so nothing can keep its program out.

## Tests
`moves.rs`. The expected failure ran the former service under the current version, and forged the successor's row. It became two tests: `an_earlier_version_cannot_commit_in_a_database_that_this_one_has_served` plays those very steps, and
`a_service_that_an_earlier_version_followed_does_not_serve_a_restored_database` gives both services logs of the earlier format.

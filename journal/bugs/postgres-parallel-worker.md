---
state: fixed
---
# A table that only a parallel worker read was never locked

New.
Found by an independent review, with PostgreSQL's default settings.

## How it showed
A `PARALLEL SAFE` function read a table, and ran only in a worker of a large scan. 3 to 14 readers of 20 saw half of another transaction, and committed.

## The cause
The adapter learns what a statement read from its own backend's locks and counts. A worker has its own, and they are gone when it exits.

## The fix
Each trial begins with `SET LOCAL max_parallel_workers = 0`. PostgreSQL checks that setting whenever it would start a worker, so it also covers a plan that was made earlier, an index build, and a function that raises
`max_parallel_workers_per_gather`. Setting it once for the session would not survive a handler's `SET` or `RESET ALL`.

A statement can raise it while it runs, and we found nothing that shows afterwards that a worker ran: `leader_pid` is empty for a leader, and the shared counts mix all sessions. So `outsiders.rs` vetoes a statement that leaves the setting
raised, names it, or may reach a function that names it. The same search finds `dblink`, which reads in a second session. It follows names and `pg_depend`, so that one reporting function does not stop the whole service.

## What it costs
Locking statements run on one core, and `dblink` needs `Sql::unlocked`. Code that computes the setting's name and also undoes it is not seen, nor is a function's name that is computed. The guide says so.

## Tests
`outsiders.rs`.

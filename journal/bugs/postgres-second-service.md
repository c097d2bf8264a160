---
state: fixed
id: W4
---
# With two services on one database, reads were stale and cycles were not seen

W4.
Found by the independent reviews of `7223469`.

## How it showed
One service ran on two hosts with one database. With no fault, up to 167 of 200 reads through one missed a commit that had been acknowledged through the other.

## The cause
Each waits only for its own promises, and reports only waits among its own transactions.

## The fix
No connection is used while another identity has a session or a prepared transaction in the database. A connection takes its name before it looks for the second time, so two that
come at once cannot both miss each other. A service that is refused at its start ends with a clear error. One that is running fails its calls until the other has gone.

## What it costs
Services that shared a database, even with separate tables, each need their own. If a service's machine lost power, its sessions keep a successor out until PostgreSQL notices, or somebody ends them.

## Tests
`a_second_service_is_refused_and_does_not_disturb_the_first` replaces the two reproducers, which needed the second service to start. Also
`a_service_whose_database_was_taken_while_it_had_no_connection_waits`. The tests in `http.rs`, `work_that_comes_by_a_token_keeps_the_same_rules` and
`an_unfit_or_strange_database_is_refused_with_advice` had two services on one database by the way. They now stop the first, and assert the same.

## An independent check
By reading, the rule holds across a cut and a restart, since a named session or a prepared entry always shows. It cannot hold across [two primaries](postgres-successor-on-an-old-disk.md). The changed tests assert what they did.

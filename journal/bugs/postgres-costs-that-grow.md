---
state: fixed
---
# PostgreSQL's adapter and Java's pool use more and more memory, time or connections

Found by an independent check.

| how it showed | cause | fix |
| --- | --- | --- |
| After 500 inserts of 1,000 rows, with the values in the text, a backend kept 354 MiB | A connection kept 512 prepared statements of any size | It keeps 1 MiB of text, and none over 64 KiB |
| 3,000 unused tables made a scan cost 170 ms of CPU in place of 10 | Each trial visited every table and its indexes, twice | To visit only those whose counts show a use took it to 57 ms. A query that runs none of the user's code now looks only at the tables that it has locked: 26 ms, and 12 ms in another run beside 30,000 tables. Other statements still read every table's counts |
| By reading: a savepoint for each row takes quadratic time | Each copied the names of all locked rows | It keeps a place in a list of changes |
| 2,000 clients at once used up the proxy's file descriptors | It accepted them all in order to turn them away | It raises its limit, and turns away 32 at a time |
| A minute after a burst, a Java pool still had 34 of the database's 40 connections | It closed none | It closes those that have been idle for 10 s, but one |

**Tests.** `crates/cli/tests/postgres/costs.rs` has the first two, and `connectionsOfBurstAreGivenUp` the last. The other two have none.

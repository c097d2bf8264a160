---
state: fixed
---
# A request that went on after an error, its own `ROLLBACK` or a restart of the PostgreSQL proxy could commit a write by itself

Left by [the fix for requests that hear nothing](postgres-write-long-after-an-abort.md).

## The cause
The proxy took a write for the rest of a request only for 10 s after a failed join, only in the same process, and only until its own restart. In one history such a write is the rest of the request, and in the other a timer's. The proxy gets the same bytes.

## The fix
[The connection says at its login that it joins](../postgres-unjoined-writes.md), and no other may. With `refused` it then writes nothing outside a join, whatever came before.

## Tests
`a_request_that_ignores_its_failure_commits_nothing_even_after_a_restart_of_the_proxy`, `the_rest_of_a_request_neither_reads_nor_writes` and `only_a_connection_that_has_said_so_at_its_login_may_join`.

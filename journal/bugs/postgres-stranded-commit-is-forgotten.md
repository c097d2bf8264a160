---
state: fixed
---
# A removed host's commit was forgotten while it was still prepared in PostgreSQL

New.
Found by the independent check of [another fix](postgres-removed-host.md).

## How it showed
A host died with a commit prepared in PostgreSQL, and was removed. If nobody finished that entry within `outcome_retention_s`, `amalgam outcome` said "forgotten", and nothing else knew.

## The cause
The service's own log keeps the outcome for as long as the entry needs it. A removed host is not asked before others forget, and its log went after the same time.

## The fix
`fleet remove` marks a host as *unsettled* if its log has records of a server that does not use the coordinator log, which is true of every server whose state is elsewhere. The mark is part of the decree that removes it.
While any host has it, no outcome is forgotten and no removed host's log is dissolved, as if that host did not answer. `fleet settle` is the operator's word that nothing is left prepared.

An outcome may have been forgotten before the removal, if the service or its database was away for all of that time. The removed host's log then has it, and `log dump --txn` now shows that as the record's `fate`.

## What it costs
One more command after such a removal, unless those servers were retired first. Until it is given, every host keeps a bit for each of its transactions, and a host whose log has no other replica is not removed without `--accept-data-loss`.
The decree gains an optional field. A log with no other replica still ends with its own host.

## Tests
`a_removed_hosts_commit_is_remembered_while_it_is_prepared`, `so_is_one_that_only_the_removed_hosts_log_knows_until_the_operator_has_settled`, and the story `nothing_is_forgotten_while_a_removed_host_is_unsettled`.

## An independent check
Its tests passed again, and reading the decrees, the canvass and the removal found no way to forget an outcome after the mark. `fleet show` [said that all was well](all-is-well-beside-an-unsettled-host.md) beside an unsettled host, which is fixed,
but no alert fires. What grows meanwhile is a bit for each transaction, and the removed hosts' logs stay. A log with one replica was not tried.

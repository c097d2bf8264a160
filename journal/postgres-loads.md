# A load of a dump is over when the operator says so

## The problem
A dump may fill `amalgam_commits` before the user's tables. The database then seems to have every commit, and lacks rows. The adapter guessed when a load was over: from sessions' names and last statements, from tables' keys, and from statistics of their rows.
It [served a load that it did not recognize](bugs/postgres-stalled-load-is-served.md), and [took `VACUUM FULL` for one](bugs/postgres-vacuum-full-closes-the-service.md).

## The options
The losing ones were judged on paper.

| option | verdict |
| --- | --- |
| More signs of a loader | An interrupted load leaves no session, and looks like a finished one |
| Log the table's id, and ask for a word once it changes | It misses `TRUNCATE` followed by a load of rows, which the old checks mostly caught |
| Log its file, and ask once that changes | `VACUUM FULL` changes it too |
| A flag at the service's start | It needs a restart, and stays in the unit file for the next load |
| A plain row as the word | The next dump holds it, and brings it back |
| **A row that names the transaction that wrote it, and the table's id** | Chosen. A dump's copy has another `xmin`, so it is void. `VACUUM FULL`, `CLUSTER` and freezing keep `xmin`. Nothing new is logged |

The service writes that row itself when it makes the table. For a table that has none, as release 0.3.0 left it, it does so at its start, but only if the table still has the file that its log names. An heir has no such log, so [it asks for the word](bugs/postgres-heir-serves-a-partly-loaded-dump.md). The row's name begins with `gone:`, which 0.3.0 passes over, so a service can go back to that release.

`--restored-without` is no such word. It is given when the table of commits is whole, and the others may not be.

The checks of keys and of empty tables are gone with the search for loaders. They second-guessed the operator, and only for tables that commits had written. A table that is replaced by itself is still refused, and [one that is refilled](bugs/postgres-refilled-table-goes-unnoticed.md) is a bound.

## Evidence
The same script ran against 0.3.0 and this design, with `pg_dump --clean` and `psql`. One row was then removed, as an interrupted load would leave it. 0.3.0 served the table without it. This design refused until the statement had run. The service then went back to 0.3.0 and forward again, with no word.

The copies of the two outside cases that load an older dump run the statement afterwards, so that it is still the missing commits that refuse them.

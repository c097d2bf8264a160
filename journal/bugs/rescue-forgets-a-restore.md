---
state: fixed
---
# A rescue forgot that its cluster had been restored from a backup

Found by an independent reading, and not played with a database.

## The cause
The map named either a restore or a rescue. The PostgreSQL adapter needs the former to keep a drill off the live database.

## The fix
A rescued cluster keeps `restored_in_term` beside `rescued_in_term`.

## What it costs
Nothing.

## Tests
`a_restored_cluster_still_tells_its_services_so_after_a_rescue`.

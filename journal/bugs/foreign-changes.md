---
state: fixed
id: L3
---
# Another cluster's `cluster.changes` on one host erased every replica of a log

L3.
Found by the independent reviews of `7223469`.

## How it showed
The file was copied from a staging cluster in which a log had been reopened. The host told everybody of that roster, and all four replicas of the log of the same number were dropped.

## The cause
Decrees from a peer had their signatures checked. Those from the file had only its checksum.

## The fix
Whoever loads the map, a daemon or a command, checks the file's decrees as it would a peer's, from `authority.pem` on. One that no trusted authority signed spoils the file, and the host does not start.

## What it costs
One signature is checked for each decree, at each start, reload and command.

## Tests
`the_changes_of_another_cluster_are_refused_by_a_host_and_by_an_operator`. In the first reproducer the host now refuses to start, and the balance stays.
The fuzzer `the_file_of_changes` now signs what it has spoiled, so that as many senseless maps get past the check as before.

## An independent check
The test fails when the file's signatures are not checked, and the reproducer passes. By reading, the changed fuzzer spoils as before and keeps its floor of accepted maps, so it is as strict.

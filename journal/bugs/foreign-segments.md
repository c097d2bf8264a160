---
state: fixed
id: L4
---
# Another cluster's segments on one host overwrote the three sound replicas

L4.
Found by the independent reviews of `7223469`.

## How it showed
A host was given the segment files of its namesake in another cluster. That log had later terms, so the others pulled it, and a confirmed balance was replaced by the other cluster's.

## The cause
Only a file beside the segments named the cluster, and a log without that file was adopted.

## The fix
Every label names the cluster, and one foreign label makes the daemon refuse to start, with nothing changed. Files of another host or of an earlier life of this log have another salt, so a mixture counts as damage.

Segments of format 4 name nobody. They are taken only if the file beside them names this cluster and does not say that the log has been upgraded. So the mistake can still be made on a host that has never run format 5.

## What it costs
To restore a backup of format 4, restore its file `cluster` with it.

## Tests
`a_file_of_another_cluster_is_refused_and_nothing_is_changed`, `another_clusters_segments_are_refused` and `segments_of_format_4_need_the_name_beside_them_and_later_ones_do_not`. In the first reproducer the host now refuses to start, and the others serve the right balance.

## An independent check
The first test fails when the label's cluster is ignored, and the first reproducer passes. By reading, no other way in was found.

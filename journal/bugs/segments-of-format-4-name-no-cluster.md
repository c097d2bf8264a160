---
state: fixed
---
# A host that has never run a later format than 4 takes another cluster's segments for its own, if the file `log/cluster` says so

Found by an independent reading.

## What is checked
[That file](foreign-segments.md) must name this cluster, and must not say that the log was ever converted. A cluster that was founded with protocol 11 or later now refuses such segments whatever the file says.

## The fix
It was first argued that no fix exists, since those segments hold nothing of their authority. But they hold incarnations, which are drawn at random and written down by all members. So before a daemon converts such a log, it compares them with its guardians'. It stops, and changes nothing, if more logs contradict its own than agree.
Comparing entries was weighed, but cleaning may leave none to compare.

A host without guardians has only the operator's file to go by, and no peer whose log it could harm. The same goes for `log verify`, which asks no peer.

## What it costs
One more reading of the log, in an upgrade that cannot roll. A true log is refused too if it is so old that its guardians remember none of its runs. They then rebuild it.

## Tests
`another_clusters_segments_of_format_4_are_refused_by_a_host_that_has_run_no_later_format` and `a_new_cluster_refuses_segments_of_format_4_whatever_the_file_beside_them_says`.

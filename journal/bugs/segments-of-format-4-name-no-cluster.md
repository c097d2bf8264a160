# A host that has never run a later format than 4 takes another cluster's segments for its own, if the file `log/cluster` says so

Found by an independent reading. Open.

## What is checked
[That file](foreign-segments.md) must name this cluster, and must not say that the log was ever converted. A cluster that was founded with protocol 11 or later now refuses such segments whatever the file says.

## Why no fix exists
Two old clusters with the same map could each have written the very same segments, since those hold nothing of their authority. So a host that finds them cannot tell its own log from the other's. Its peers can show only that the logs differ, as they do when the peers' disks are the old ones. Refusing both would refuse every upgrade from format 4.

## Tests
`another_clusters_segments_of_format_4_are_refused_by_a_host_that_has_run_no_later_format` is expected to fail. It now uses an old cluster, and its former case is `a_new_cluster_refuses_segments_of_format_4_whatever_the_file_beside_them_says`.

A second reader has named [a fix that is left to try](../changed-tests.md#more-arguments-that-no-fix-is-possible).

# Another cluster's segments of format 4 can pass for a host's own

Found by an independent reading. Open.

## The cause
Those segments name no cluster, so only [the file beside them](foreign-segments.md) can.

## What was tried
Nothing more. Refusing them would refuse every true log of format 4 too.

## Tests
`another_clusters_segments_of_format_4_are_refused_by_a_host_that_has_run_no_later_format` is expected to fail.

---
state: fixed
---
# JetStream drops a second cluster's events as repeats

Found by an independent check.

**How it showed.** Two new clusters relayed five events each to one stream, which kept five.

**Cause.** An id was made only of counters that every cluster starts alike.

**Fix.** The serial number in it starts at a random value whenever a store starts. Unlike the cluster's name, that also tells a restored copy from its original, and changes no stored event's id.

**Cost.** Ids are up to 18 characters longer. Events from before the upgrade keep theirs.

**Test.** `the_first_events_of_two_clusters_have_different_ids`.

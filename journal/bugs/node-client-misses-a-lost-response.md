---
state: fixed
---
# The example clients take a proxy's error for the gateway's

Found by an independent check.

**How it showed.** After a 502 in JSON, the work fell back to another host, and both calls committed.

**Cause.** Any JSON body passed.

**Fix.** Only a known kind with its own status and a `retry` field does. They also retry `unavailable`, and an error whose grounds could not be confirmed.

**Cost.** None.

**Test.** `the_node_client_commits_nothing_that_it_has_lost_track_of`, `TestNothingCommitsEarlyOrAfterAProxysError`.

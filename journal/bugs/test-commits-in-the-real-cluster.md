---
state: fixed
---
# A test with the pytest fixture passes, and commits in the cluster outside

Found by an independent check.

**How it showed.** A module made its `Host` at import, in a shell that had exported `AMALGAM_SOCKET`. Its test used `amalgam_cluster`, and changed the real data.

**Cause.** A `Host` reads the variable as it is made, and the fixture sets it later.

**Fix.** While the fixture lasts, every path that has been the default socket leads to its cluster, and a `Host` whose path has changed connects anew. That covers one that was given the variable's value, and one from an earlier test. To read the variable at each connection would have missed the first of those, and moved the hosts of a program that sets it for each.

**Test.** `test_a_host_that_was_made_at_an_import_commits_nothing_outside_the_fixture`.

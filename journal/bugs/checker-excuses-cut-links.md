---
state: fixed
---
# `amalgam check` passed a decision that took 14.8 s beside two cut links and a hung disk

Found by an independent check.

**Cause.** It counted the far end of each cut link as lost, so three of six replicas seemed to be out of action. The audit did the same.

**Fix.** A group has a majority as long as one of its working members reaches one.

**Tests.** `cut_links_are_an_excuse_only_if_no_replica_reaches_a_majority`, and `beside_two_cut_links` among the audit's.

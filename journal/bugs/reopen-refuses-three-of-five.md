---
state: fixed
---
# A log of five replicas that has lost its host and one guardian can be neither reopened nor refounded

Found by an independent check.

**Kind:** hang or crash.

**Promise:** `fleet reopen` gives a stalled log new guardians, and loses nothing. The known issue about groups of five says that the wait ends with that command.

**Steps:** make eight hosts with `--replicas 5`, and kill host 1 and one of its guardians. `fleet show` and `status` say that the log has no majority, and advise `fleet reopen`. That fails each time: "it is asking whether the group still works. If it keeps saying so, the log has a majority that this machine does not reach". `fleet refound` says that the log "has a majority, so nothing need be lost". It first showed on a cluster with four replicas, when two hosts died during `fleet grow`. There a standby could not take over, another host kept a store closed, and no backup could be taken, until the dead hosts were replaced.

**Repeated:** 3 of 3 runs, and once during `grow`. **Control:** with four replicas it is reopened.

**Cause, from reading:** such a group needs four replicas, but `note_roll` (`crates/core/src/replica/group/sounding.rs`) counts three as a majority, so `SoundOut` is always refused. A leader goes by its polls instead, which is why the case needs a dead ward. `choose_survivor` in `operator/refounding.rs` and `only_waits_for` in `operator/removal.rs` also count a plain majority.

**The fix:** `note_roll` counts what a commit takes. `refound` rightly refuses, since three of five have every commit and can be reopened.

**What it costs:** nothing.

**Test:** `a_log_of_five_replicas_is_reopened_without_its_host_and_one_guardian`.

---
state: fixed
---
# `restore --machines a,b,c,d` refuses a cluster whose last hosts are at the edge, although they would fit

Found by an independent check.

**Kind:** other.

**Promise:** the manual restores onto four machines, and logs then get four replicas.

**Steps:** back up eight hosts, of which 4 to 7 are at the edge. `restore` onto four machines fails: "cannot place 4 replicas of a log ... which leaves room for 2". Each machine could have taken one host of each kind.

**Repeated:** 2 of 2 runs, and 4 of 4 with ten hosts. **Control:** with no edge hosts it is restored.

**Cause, from reading:** `machine_sites` gives each machine a run of ids, whichever are at the edge, so all hosts that may guard land on two machines. `rescue` places hosts in the same way.

**The fix:** if any host is at the edge, the others are dealt out to the machines first.

**What it costs:** nothing.

**Test:** `a_cluster_whose_last_hosts_are_at_the_edge_fits_on_four_machines`, through `rescue`, which shares that code.

---
state: fixed
---
# The manual's restore drill does not start if the cluster has its own service named `billing`

Found by an independent check.

**Kind:** other: a broken promise, in plain use.

**Promise:** docs/backups.md: "For a drill, leave out `--machines`, and start the copy on your own machine with `amalgam up --dir fleet2`". `restore` prints the same advice, and that page's own example service is `billing`.

**Steps:** back up a cluster with a Python store named `billing`, restore it without `--machines`, and run `amalgam up` on the copy. It exits with 1: "billing on host 1 ended by itself ... cannot recover: record 0 is not a store's". That reads like a damaged backup.

**Repeated:** 3 of 3 runs. **Control:** under another name, the drill starts and the store has its data.

**Cause:** `spec` (`dev/commands/local/up.rs`) always starts the freight example's `inventory`, `billing`, `files`, `names` and `cranes` on every host, also in a cluster that `up` did not make. They take those names, and their records.

**The fix:** in a restored or rescued cluster, `up` starts the examples only if its first host has the records of all five.

**What it costs:** `up` reads that host's log once more.

**Test:** `a_drill_starts_no_examples_in_a_cluster_that_had_services_of_its_own`.

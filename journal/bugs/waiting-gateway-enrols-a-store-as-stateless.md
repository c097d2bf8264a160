---
state: fixed
---
# A waiting gateway or proxy could make a daemon of 0.4.0 log its store as stateless

Found by an independent check of [the change that shows waiting processes](waiting-process-says-nothing.md).

**How it showed.** A new gateway waited for the address of an old one, and their old daemon restarted. The log then had the store without `coordinator_log`, until the running gateway attached again. No data was lost.

**Cause.** That daemon does not know `only_stands_by`. It gave the name to a request that describes no server, and logged that description. Backups and `retire` go by the log.

**Fix.** A waiting process sends such a daemon nothing, and asks the next one.

**Cost.** A daemon of 0.4.0 does not show the waiting process, as before.

**Test.** `a_process_that_only_stands_by_asks_no_daemon_that_would_give_it_the_name`.

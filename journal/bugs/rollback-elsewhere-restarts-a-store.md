---
state: open
kind: delay
note: >
  Only the simulator has shown it.
---
# Another host's rollback can restart a store, and calls to it fail meanwhile

Found by the simulator, with seed 28588182328880.

## How it showed
Host 7 was rolled back. A call from host 11 to a store on host 0 then failed, since that service "is not running". Nothing was lost.

## The cause
Host 0 had closed the store 16 ms before, on purpose: the rolled-back host had left work there that must be undone. Calls fail until the store has attached again, and the judge does not excuse that.
Holding those calls back until then was not tried.

## Tests
`calls_do_not_fail_at_a_store_that_undoes_a_rolled_back_hosts_work` is expected to fail. It plays that seed, so other changes may shift it.

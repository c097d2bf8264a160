---
state: fixed
---
# Another host's rollback can restart a store, and calls to it fail meanwhile

Found by the simulator, with seed 28588182328880.

## How it showed
Host 7 was rolled back. A call from host 11 to a store on host 0 then failed, since that service "is not running". Nothing was lost.

## The cause
Host 0 had closed the store 16 ms before, on purpose: the rolled-back host had left work there that must be undone. Calls fail until the store has attached again, and the judge does not excuse that.

## The fix
Calls wait for a server that its own host has told to start again, as they do in a takeover. Each waits for `patience_ms` at most. If no process has attached after that long, further calls fail at once.

## Tests
`calls_wait_for_a_store_that_undoes_a_rolled_back_hosts_work` and `calls_stop_waiting_for_a_store_that_does_not_start_again`.

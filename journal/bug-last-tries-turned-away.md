# An owner with no tries to spare is turned away from a busy lock after one short stall

H16. Open.

## How it showed
On a machine that is short of CPU, an owner that uses `begin`, or is on its last try, may be aborted as `overload` at a busy lock although its queue would soon have moved. It takes one
chain of waits on its host that has stood for 100 ms.

## The cause
Such a chain is the sign of lock thrashing, and for the next 200 ms all new work of that host queues behind nobody for a busy lock.

## The fix
Tried, and failed: marking such owners only once the thrashing has lasted for 0.3 s, or for 1 s. In `sim-load --hosts 16 --rate 2400 --tail-ms 8 --retries 2`, a pause of half a second then
jammed the hot keys for the rest of the run. With 1 s, 1,200 to 2,100 transactions never committed, against 110 to 190. Left to try: hold such work in admission, where it holds no locks and loses nothing, instead of refusing it at the lock.

## Tests
`work_without_tries_to_spare_is_marked_only_when_thrashing_lasts` is expected to fail.

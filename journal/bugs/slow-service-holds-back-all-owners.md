---
state: fixed
---
# A slow service held back all owners of a host

Found by an independent check.

## How it showed
With 300 transactions a second for a service that sleeps 0.2 s, over half never began, and a bystander waited 5 s. The daemon was nearly idle.

## The cause
Admission took any call that was slower than usual for a lack of processors.

## The fix
A call counts as slow only if its callee has said that it is short of processors, and the limit falls only if half of the calls are such. The rule that took over 25 ms in a server for a queue is gone. So a queue at one server no longer delays begins: its own callers are refused or time out.

## Tests
`a_slow_server_or_a_far_one_holds_nobody_back`. [An uneven network had a second cause](uneven-network-holds-back-owners.md).

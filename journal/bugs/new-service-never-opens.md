---
state: fixed
---
# A service that had just been named could stay closed on every host

Found by the simulator.

## How it showed
Its first host was taken off the list before it had opened. All candidates kept claiming and yielding.

## The cause
Only the first host can give the records their first number, and it yielded to any rival before it on the list.

## The fix
It does not yield to a rival that has no copy either. The commands also refuse such a list.

## What it costs
Nothing.

## Tests
`the_first_host_opens_a_new_service_although_it_has_left_the_list`.

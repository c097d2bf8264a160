# Two users together can take all of a host's transactions

Found by reading, and then played in a test. Open.

## How it showed
Each user may have half of `transactions_max`. Several users, or one by way of several services, can also fill the 256 MiB of calls that one server has yet to answer. Whoever comes next is refused as `overload`.

## The cause
Those limits are fixed shares, and they add up to more than the host has.

## What was tried
Nothing was built. [The rule for a service's requests and waits](../who-gives-way.md) would fit both.

## Tests
`two_users_together_leave_room_for_a_third` is expected to fail.

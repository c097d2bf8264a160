---
state: open
kind: delay
note: >
  With 50,000 waiters a daemon may be silent for over 100 ms. The default limits allow a host about 37,000 transactions.
---
# A daemon stops all the transactions of a lost server in one turn

Found while [the freeze after a burst](burst-of-events-freezes-a-daemon.md) was being fixed.

## How it showed
One store was killed under 50,000 waiters, with `transactions_max` raised. Its daemon spent about 90 ms of processor time on that one event. On a machine with three times as much work as cores,
the longest silences of the six daemons were 0.1 to 0.7 s, in two runs. We have no figure from an idle machine.

## The cause
Each waiter's handlers must be stopped, and its death be news, before the host passes on any later commit. So the event takes one step for each of them at once. A lost link, a lost owner and a new term do the same.

## The fix
The rest of each abort [is spread over later turns](../no-scans.md). Not tried: to keep a lost server attached until its transactions have been stopped in shares, as if its end had been noticed late.

## Tests
`a_server_that_dies_under_a_crowd_takes_no_long_turn` is expected to fail.

---
state: fixed
---
# A transaction could read half of another from hosts that were restored from copies of different times

Found by an independent check of the manual, and then played in a test.

## How it showed
A transaction wrote on two hosts. The whole group of one was restored from before it, and the two could not reach each other. A reader on a third host saw the write on one and not on the other, and committed.

## The cause
Only the other host knows of the lost commit, and a restored host waits just 2 s for its answer. After the operator's word it does not wait at all.

## The fix
A host's ballots name the hosts with which it has yet to compare its log. A transaction that has used both of such a pair aborts before the reply is shown. The host that notices carries their question, so a retry either succeeds or finds that they refuse to serve.
A host of 0.2.0 neither makes that check nor passes the names on. [Old data on one host alone](old-copies-without-a-witness.md) is another matter.

## What was tried
At first a host asked again only on a sign of life. The simulator found transactions that then aborted long after a cut had healed. To wait for every host would keep the fleet closed after any power loss that leaves one group down.

## What it costs
A look at an empty list for each ballot. While a whole group stays down after a power loss, its hosts are asked every second, and ballots have a byte or two for each. A transaction just after a reboot may need one retry.

## Tests
`a_third_host_reads_no_half_of_a_transaction_from_copies_that_have_yet_to_meet`.

---
state: fixed
id: S2
---
# One report of waits could stall its daemon, or kill those of other hosts

S2.
Found by the independent reviews of `7223469`.

## How it showed
A client within its limits reported a pool with thousands of holders and waits. Its daemon, and every other that swept, ran out of memory. Sixty thousand waits of one transaction stopped the loop for ten seconds.

## The cause
Any connection could report. A pool was charged its holders plus its waits, but cost their product, in excerpts, graphs and accusations. A transaction's waits were a list that was walked for each change.

## The fix
Only servers report, and a pool is charged what it costs. That is what both SDKs paid already, since they report each wait as a queue. Waits are kept in a sorted set. A pool of more than 96 holders is left to the sweeps.

The same reasoning gave three more changes. Numbers that a process chooses, which are the ids of claims, queues and holders and its tags, are no longer keys of a hash that it could make collide.
The search for a knot's first cycle no longer tries each member in turn. And a knot gets steps in proportion to its size, so that a contrived one cannot keep every host from sweeping.

## What it costs
A server that reports a pool as one queue has room for fewer waits than before, and the rest are aborted as `overload`.

## Tests
`a_pool_counts_its_holders_once_for_each_wait`, `waits_cost_no_more_in_one_transaction_than_in_many`, `a_knot_that_is_made_to_be_hard_gets_only_its_share` and the fuzzer `waits::reports`. For the colliding numbers, `ids_that_would_collide_in_a_hash_table_cost_no_more_than_others`.
All five first reproducers pass, but they send as a mere client, whose reports are now ignored. The tests send as a server that has been called.

## An independent check
The five reproducers pass, and the test of pools fails without the new charge. By reading, the fuzzers' allowances count allocations only, so they would miss a loop that only looks. The tests of the knot's share and of colliding ids fail without the budget and with a hash table for a queue's claims.

---
state: fixed
id: H8
---
# Two transactions that waited for thousands of keys stopped their host's daemon

H8.
Found by the independent reviews of `7223469`.

## How it showed
A chain of two waiters with 10,000 keys each, and no cycle, stopped the daemon for about five seconds.

## The cause
Each wait began a quick search, each search was shown every wait of the other transaction, and each of those looked through all the waits of the first.

## The fix
A quick search is shown at most 32 waits and 128 claims of one transaction, and the origin is looked up in a sorted set.

## What it costs
A cycle through a later wait of such a transaction is found by a sweep, some tenths of a second later.

## Tests
`a_quick_search_is_shown_only_a_few_waits_of_a_wide_transaction`.

## An independent check
Its test fails without the two limits.

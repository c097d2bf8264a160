---
state: fixed
---
# A store with over 32,000 tries in its lines lost its connection

Found by an independent check of [lines that give way](../giving-way.md). No release had it.

## How it showed
One transaction held a key for ten seconds. Meanwhile 36,000 tries that could yield were turned away from that key, and their owners gave up.
The daemon then logged "a request has too many fields", and closed the store's connection. All its transactions aborted as `failure`, and a volatile store would have started empty. With 8,000 tries, or with 0.4.0, the store stayed.

## The cause
Every 2 s the lock table named all who were in line, in one request. Its lines have 65,536 places, but a request may have only 262,144 fields, and each id takes eight.

## The fix
A request names at most 4,096 invited tries and 4,096 that are kept, and the rest follow in further requests.

A try is also named only for 15 s after it was turned away. Otherwise each owner that had given up cost a message every 2 s, for as long as the lock was held.
An owner with more patience than that asks again, which costs one refused try in 17 s.

## Tests
`the_longest_line_is_told_in_requests_that_a_daemon_takes` and `a_try_that_never_asks_again_is_not_told_for_ever`. On real processes the store now stays with 66,000 tries.

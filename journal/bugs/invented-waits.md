---
state: fixed
id: S5
---
# A client could abort others' transactions, or keep their cycles standing, with invented waits

S5.
Found by the independent reviews of `7223469`.

## How it showed
A client reported that somebody else's transaction waited. That one was made to yield, or its real cycle stood until a deadline.

## The cause
Waits were checked against the reporter only when a cycle was confirmed. Until then an invented cycle was the shortest, so it was accused, refuted and accused again.

## The fix
A wait is dropped as it arrives unless its transaction has called that server, and its age is the daemon's own. A server that denies an edge which it has reported, and leaves the queue as it is, is not listened to for a second.

A server can still end each invented wait as it denies it, as an honest one would. That touches only transactions that have called it, or wait for one that has, and was [mended later](a-called-server-can-shield-a-cycle.md).

## Tests
`a_wait_is_taken_only_from_a_server_that_its_transaction_has_called` and `a_server_that_denies_its_own_reports_keeps_no_cycle_of_its_callers_standing`. The three first reproducers pass.

## An independent check
The first reproducers pass, and the test of denials fails without that rule. Two variations still kept a cycle standing: [a wait that outlasts its server's part](waits-outlast-a-servers-part.md), now fixed, and the liar that is open. The test that replaced the wait for a refutation asks for more than the old one did.

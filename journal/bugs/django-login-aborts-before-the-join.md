---
state: fixed
---
# A joined Django request got 503 if the transaction that set its time zone aborted

Found by running the manual's example of a test, whose forced retry hit that transaction.

**Cause.** Django sets the time zone of each new connection by a query. That came before the join, so it ran in a transaction of the proxy's own.

**Fix.** The joined connection gives the zone at its login, and Django then sends nothing.

**Cost.** None. Each request saves a transaction.

**Test.** `test_a_joined_login_runs_no_transaction_of_its_own_that_could_abort`.

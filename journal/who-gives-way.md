# Who gives way at a limit that callers share

## The problem
A service's requests and waits are limited, but its callers cause them. The newest was refused, so one client could keep everybody else out, [by calls](bugs/one-client-uses-up-a-services-calls.md) or [by waits](bugs/one-clients-waits-abort-all-waiters.md).

## Options
None but the last was built.

| rule | why not |
| --- | --- |
| Abort the transaction that holds most | A client spreads its calls over 2,000 small transactions, and an honest one with a few more calls is then the largest |
| Abort the oldest | Under an even overload every transaction is aborted just before it would finish |
| Keep a reserve for each birth host | It halves what one busy host may use, and does nothing for two users of one host |
| Count by birth host and user | A call must say who began its transaction |

## The choice
A call carries the user's number, which takes up to seven bytes, and none for root. A host that does not know the field skips it, and its users then count as one.

At a limit, a user who holds over twice as much as the newcomer's loses its largest transaction. Otherwise a transaction of the newcomer's own user goes, if it is over four times as large. Otherwise the newcomer is refused, as before. So an even overload aborts no work that is under way.

Nothing is counted until a limit is reached. One count then serves for 250 ms.

# Naming a service, and finding it

## The problem
A service that [fails over](service-failover.md) has no fixed host. Callers must find it, in every SDK, and also those that were written for a host and a name.
An operator must be able to change its standbys, although the map's decrees reach the hosts at different times.

## Finding it
Only the last option was built. We rejected the others by reading the code.

| option | verdict |
| --- | --- |
| Put the serving host into the map | A failover would need the authority's key |
| The new host tells all hosts | At 1,000 hosts that opens 1,000 links for each failover |
| A wrong host aborts the call with a hint, which was the plan | The first call after a move fails, even hours later. A dead host gives no hint |
| A wrong host passes the call on | The former host would join every transaction, and so could never be removed |
| **The caller's daemon asks the candidates, and they tell it of changes for a while** | **Chosen.** No SDK has routing code. A host that has not called lately pays one round trip |

A call waits at its caller's daemon while nobody serves, since an abort costs a random pause of up to 250 ms, and more for an older transaction. It may hold locks elsewhere, so the wait ends once the service has been missing for 2 s.
The transaction manager does not know of a waiting call. So a commit, reply or vote that overtakes one aborts the transaction.

Admission holds a retry back while the host that made it fail is down. After a failover that host stays down, and the retry would have waited for its whole timeout. Hosts of named services are now exempt.

We guessed that a route needed little care, being only a hint. The simulator then found three cases in which a stale route failed a call although the service was back.

## Changing the standbys
A claim must hear from every candidate. Two hosts with different versions of the map would ask different hosts, and could both serve.

| option | verdict |
| --- | --- |
| Each candidate logs the list's version, and answers only claims of that version | A dead standby blocks every change, also its own removal |
| The list only grows | A removed host's group is dissolved in the end, and cannot answer |
| **The list is part of the copy, and only the serving host changes it** | **Chosen.** The decree is only a wish, so nothing rests on the map |

`dev/models/src/failover/lists.rs` has three hosts, four claims and three changes to any list. All 240,041 states pass. Five rules each have a counter-example, of 6 to 12 steps.
We expected a sixth, that a change must take the next number, and the model found none: only one host has a copy of each number, and every claim asks that host. A change still takes a number, so that one record does for both.
The model treats the fence and the import as one step, and has no rollbacks.

## Judging a history
The checker needed no new rule for data. A cell goes by its service's first host wherever it lives, so a lost or repeated commit breaks its chain of versions.
A history does not say where the service ran, so a fault on any candidate excuses a wait for its locks.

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

## Times
`amalgam failover --seconds 4 --seed N` gives the longest gap between commits of the service, under the standard mix at 600 a second, with a checked history.
Six hosts with six replicas shared six cores, in a release build without LTO. Other work kept the machine's load at 70 to 240, and used the same disk.

| 10 MB, seeds 1 to 3 | required | logs on the disk | logs in memory |
| --- | --- | --- | --- |
| kill | 2 s | 0.21, 0.11, 0.67 s | 0.07, 0.06, 0.09 s |
| silent cut | 3 s | 1.54, 0.95, 1.24 s | 1.04, 1.14, 1.16 s |
| pause | | **3.27**, 0.99, 2.06 s | 1.08, 1.03, 1.04 s |
| planned move | nothing fails for good | 373, 62, 42 ms | 36, 213, 93 ms |

- In the move of 213 ms, one transaction used up its 17 tries. We did not keep that history. In nine further runs of the same mix with a move none did, but the unluckiest took 10 to 17 tries. We suspect the hot key's queue, which turns tries away.
- Before standbys followed a service of this size, a kill took 0.67 s and a move 0.8 and 1.7 s, in the dev profile. An empty service took 64 and 86 ms, so the copy was nearly all of it.
- A service of 1 GB was away for 86 ms after a kill, in one run with the logs in memory. Its host was away for 13 s, and 1,060 transactions of the mix ran out of tries; the mix also needs that host's other services.
- **On the disk, 1 GB took over 7.6 s**, by the daemon's log, and so missed the required 5 s. All six hosts had just written 26 GB to that disk, so the standby had probably fallen behind. We stopped that run unchecked, since the disk was nearly full.
- After all of 12 hosts lost power and one stayed down, all that was waiting and did not need it had committed 1.80, 1.16 and 1.18 s after the start. That is the test `without_a_hot_key_that_takes_under_5_s_from_the_start`, in the dev profile.

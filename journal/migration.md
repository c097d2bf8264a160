# Migration: a transaction is born on another host

## The problem
Two kinds of owner want the coordinator elsewhere. The plans for one hot key can [pass its lock on early](early-locks.md) only if they are decided at that key's host.
And a transaction that is born on an unreliable machine leaves the other hosts in doubt whenever that fails, until its guardians have taken over.

QuickSilver hands the coordinator's role over during the commit. Here that would need a forced record first, and an outcome would then need two groups, against promise 2.
A sketch of it lost writes under takeovers. So no decision is handed over: the transaction is *born* on the other host. [The manual](../docs/hot-keys.md#another-birth-host) says how that is used.

## Where it runs
| option | |
| --- | --- |
| The SDK connects to the other daemon | It needs a second protocol with its own TLS and rights, in every language |
| The root learns a new kind of owner | That reaches into replies, aborts and plans, the code that is hardest to get right |
| **The owner's daemon forwards, and a stand-in asks** | Chosen. To the birth host the stand-in is an ordinary session. Admission, ages, deadlines, idempotency keys and the retry loops serve it unchanged, and the owner's own daemon judges its rights and limits |

We had meant the SDK to remember where plans should go. The daemon does that instead. So it is written once, all processes of a host share it, and a program that runs one plan and exits profits too.

There is one channel for each pair of hosts. One for each transaction would end each with a search of the table for its session's work, and one for each connection would take a heartbeat for each.

## What an owner that outlives its root changes
A local owner is rolled back together with its root. A remote one is not, and each rule below has a planted bug and a story that fails without it.

| rule | without it |
| --- | --- |
| Each message has its place and a running checksum | A rolled-back root takes the Commit, and commits the calls that it remembers |
| Each also says what its sender has taken | A rolled-back owner is shown the reply to its other history's call, under the same tag. The design had only the first checksum |
| The end of a channel aborts what has not asked to commit | Locks stay until the deadline |
| Only the root answers a Commit with an abort | The owner repeats what has committed. That holds even for a Commit that never left, since the owner's other history may have sent it |
| A remote owner gets only proved ids | One connection may get one id for two transactions. This costs a round trip at the begin, but none for a plan |
| A remote plan hears of an abort only once that is forced | A plan's Commit arrives early, and its planner passed on the abort of a call without asking the manager. A root that was rolled back and cut off from its guardians then called a committed plan aborted |

The last was found by reading, and 3,000 seeds with reverts had passed without it. It takes a first history of which the owner hears nothing.

The design gave a remote owner no tokens. But an owner joins its own database by a token, and that is just what a machine at the edge does. They need no further rule. Checkpoints and hand-overs stay refused, since the birth host knows neither the owner's limit on a chain nor its other processes.

## When a plan moves
**Only to a store with early locks.** By our count, any other holds a waiting plan's lock for a proof and a force wherever that was born, so a move would only add round trips. That was not measured.

**A daemon cannot see keys,** so it moves all plans that call the store. The store's host decides, since it sees every call and an owner's host only its own. It counts plans that wait or take a lock early, and not only those that it turns away: once all have moved, none is turned away any more.

**Forgetting takes no message.** An owner's host remembers for 30 s, but only for 1 s from the first plan that it sends, and the store's host renews that four times a second. So a host with one plan in ten seconds still sends it to the right place, and a store that has cooled or moved gets plans for one more second at most.

`amalgam sim-load --hosts 6 --one-hot-key --plans --early-locks --seconds 4`, one run each. These are of moving and early locks together, since neither works without the other.

| offered a second | p50, ms | p99, ms | tries turned away |
| --- | --- | --- | --- |
| 5,000 | 10.2 | 11.0 | 13 |
| 10,000 | 10.7 | 11.4 | 22 |
| 2,000, `--round-trip-ms 6` | 33 | 40 | 16 |

## A wrong guess: forget a host that fails
At first a lost channel made an owner's host forget that host's stores. After a pause, the backlog was then born at the owners' hosts, and each such plan held the hot lock for a whole commit.
Now a store without standbys stays hot while its host is away, and retries wait for that host in their owners' daemons. These are p99s in ms of the plans that were due in the first second of a 2 s pause, with `--services 2 --fault pause@2s+2s:0`.

| offered a second | forgotten | kept | every owner names the host |
| --- | --- | --- | --- |
| 200 | 3,624 | 2,201 | 2,312 |
| 1,000 | 8,448 | 2,943 | 2,304 |

The pause itself accounts for 2,000. In the last column a retry was still refused after 250 ms, and did not wait.

A store with standbys is still forgotten, since it may go on elsewhere. Its backlog is as slow as before.

## How it is checked
`amalgam sim --migration` has half of all transactions name a birth host, and with `--early-locks` the plans for a hot key have to move. The judges are the same. After a revert of the birth host, a remote owner goes on with the life that it had, and whatever it takes for aborted must commit in neither life.
After a revert of the owner's host the transaction has one life, of which both histories are told. The judges cannot tell there which history a reply was for, so only the story checks the second rule.

## Left out
- At first the birth host gave remote owners no user's share of it, which was [a hole](bugs/remote-owners-fill-a-birth-host.md).
- A remote owner that reads too slowly loses its connection, where a local one has its transactions aborted.
- `amalgam txn` does not show a remote owner's process, and `amalgam shell` cannot name a birth host.

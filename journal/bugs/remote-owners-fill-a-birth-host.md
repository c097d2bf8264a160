---
state: fixed
---
# A client of two hosts could keep all transactions from beginning on any third

Found by an independent check, before the release.

## How it showed
With `transactions_max = 64`, one user on two hosts named the same [birth host](../migration.md), and left its transactions open.
Each of the two daemons let it have 32. Root's own transactions on the birth host then aborted as `overload`, until the user let go.

## The cause
An owner's limits were judged only by its own daemon, which counts only its own connections. So a user's requests and their bytes added up over hosts in the same way.

## The fix
The birth host counts the transactions, requests and call bytes of each user's remote owners, in `crates/core/src/shares.rs`. Its guard and its core exchange their counts in each turn, and each judges its own owners by the sum.
`RemoteOwner` says whether the owner has limits. Root and the daemon's user have none, so their plans for a hot store still wait there. Any other user's plans now share one limit at that store's host.

| option | verdict |
| --- | --- |
| Half of the host for all remote owners | The same user may have the other half there |
| Count by user number | One account may have another number on each host, and two accounts the same. So the name counts, where its host knows one |
| Send remote requests through the guard | It would spend their ages twice, and the core would have to stop in the middle of an input |

The other limits do not add up on a birth host. Connections and buffers are on the owner's host, waits on the server's, and `transaction_s` is for one transaction.

## Tests
The stories in `shares.rs`, the guard's `what_remote_owners_hold_counts_against_their_user_and_leaves_others_less`, and as root Python's `test_one_user_of_two_hosts_leaves_room_on_a_third`.

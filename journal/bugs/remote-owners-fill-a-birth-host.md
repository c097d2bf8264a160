---
state: open
kind: security
note: >
  Set `user.transactions` so that all hosts of such a user together stay under `transactions_max`.
---
# A client of two hosts can keep all transactions from beginning on any third

New in 0.4.0. Found by an independent check.

## How it showed
With `transactions_max = 64`, one user on two hosts named the same [birth host](../../docs/hot-keys.md#another-birth-host), and left its transactions open.
Each of the two daemons let it have 32. Root's own transactions on the birth host then aborted as `overload`, until the user let go. Nothing is lost, and no answer is wrong.

The user must be among the `clients` or `readers` of two hosts. It needs no entry on the birth host.

## The cause
An owner's limits are judged by its own daemon, which gives a user half of what the other users leave. That daemon counts only its own connections.
The birth host counts remote owners against its `transactions_max`, but gives them no share of it.

## The fix
None yet. The birth host must count each user's transactions from all hosts, its own included. Half for the remote ones is not enough, since the same user may have the other half there.
Root and the daemon's user have no such limit, so `RemoteOwner` must say whether the owner is one of them: the plans for a hot store should wait there, and not be refused.

## Tests
`test_one_user_of_two_hosts_leaves_room_on_a_third`, in Python, is expected to fail.
